// The driver for one memcached server, in the text protocol: one multi-key get per batch.
#include <fmt/compile.h>
#include <fmt/format.h>

#include <charconv>
#include <iterator>

#include "benchmarks/load/pipelined_driver.h"

namespace slotkv::bench {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

class MemcachedDriver final : public PipelinedDriver {
 public:
  explicit MemcachedDriver(const Workload& workload) : PipelinedDriver(workload) {
    ConnectNode(FindOrAddNode(workload.seeds.at(0)));
  }

 private:
  void SendBatch(const Command& batch) override {
    if (!batch.lookups.empty()) return Send(0, batch);
    for (size_t index = 0; index < batch.updates.size(); ++index) Send(0, batch.GetSlice(index, 1));
  }

  void EncodeCommand(const Command& command, std::string& output) override {
    if (!command.lookups.empty()) {
      output += "get";
      for (const GetItem& item : command.lookups) output.append(1, ' ').append(item.key);
    } else if (const WriteItem& item = command.updates[0]; item.value) {
      fmt::format_to(std::back_inserter(output), FMT_COMPILE("set {} 0 0 {}\r\n"), item.key,
                     item.value->size());
      output += *item.value;
    } else {
      output.append("delete ").append(item.key);
    }
    output += kLineEnd;
  }

  size_t HandleReply(size_t /*node_index*/, const Command& command,
                     std::string_view input) override {
    for (;;) {
      const size_t line_end = input.find(kLineEnd, parsed_size_);
      if (line_end == std::string_view::npos) return 0;
      const std::string_view line = input.substr(parsed_size_, line_end - parsed_size_);
      const size_t body_start = line_end + kLineEnd.size();
      if (!line.starts_with("VALUE ")) {
        HandleLastLine(command, line);
        ResetParser();
        return body_start;
      }
      size_t value_size = 0;
      std::from_chars(line.data() + line.rfind(' ') + 1, line.data() + line.size(), value_size);
      if (input.size() - body_start < value_size + kLineEnd.size()) return 0;
      const std::string_view fields = line.substr(line.find(' ') + 1);
      SkipAbsentItems(command, fields.substr(0, fields.find(' ')));
      if (item_index_ == command.lookups.size()) throw ConnectionError("unexpected key in reply");
      StoreValue(input.substr(body_start, value_size), command.lookups[item_index_++]);
      parsed_size_ = body_start + value_size + kLineEnd.size();
    }
  }

  // A reply lists the keys that exist, in request order.
  void SkipAbsentItems(const Command& command, std::string_view next_key) {
    while (item_index_ < command.lookups.size() && command.lookups[item_index_].key != next_key) {
      command.lookups[item_index_++].status = Status::kNotFound;
    }
  }

  void HandleLastLine(const Command& command, std::string_view line) {
    if (line == "END" && !command.lookups.empty()) {
      SkipAbsentItems(command, {});
      return Complete(command);
    }
    const bool is_applied = line == "STORED" || line == "DELETED" || line == "NOT_FOUND";
    Complete(command, Status::kProtocolError, is_applied ? Status::kOk : Status::kUnknownOutcome);
  }

  void HandleNodeFailure(size_t /*node_index*/) override { ResetParser(); }

  void ResetParser() { parsed_size_ = item_index_ = 0; }

  // The progress within the current reply.
  size_t parsed_size_ = 0;
  size_t item_index_ = 0;
};

}  // namespace

std::unique_ptr<Driver> CreateMemcachedDriver(const Workload& workload) {
  return std::make_unique<MemcachedDriver>(workload);
}

}  // namespace slotkv::bench
