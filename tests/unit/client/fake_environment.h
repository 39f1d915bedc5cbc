#pragma once

#include <map>
#include <string>

#include "client/core/core.h"
#include "tests/unit/client/server_frames.h"

namespace slotkv::client {

// A manual clock, and connections whose other end is the test.
class FakeEnvironment final : public Environment {
 public:
  Instant GetTime() const override { return time_; }

  ConnectionHandle Connect(const std::string& address, ConnectionHandler& handler) override {
    // A further connection, which a tunnel needs, is listed under the address and a "+".
    if (!IsConnected(address)) return ConnectionHandle(new FakeConnection(*this, address, handler));
    SLOTKV_CHECK(&connections_.at(address)->handler != &handler, "second connection to {}",
                 address);
    return Connect(address + "+", handler);
  }

  // Advances the clock by `duration`, and runs the timers of `core` that are due on the way.
  void AdvanceTime(Core& core, Duration duration) {
    const Instant end = time_ + duration;
    while (core.GetTimerTime() <= end) {
      time_ = std::max(time_, core.GetTimerTime());
      core.HandleTimers();
    }
    time_ = end;
  }

  bool IsConnected(const std::string& address) const { return connections_.contains(address); }

  // Returns the next frame that was flushed to `address`.
  std::optional<RequestFrame> TakeFrame(const std::string& address) {
    if (!IsConnected(address)) return std::nullopt;
    return TakeRequestFrame(connections_.at(address)->sent);
  }

  void Deliver(const std::string& address, std::string_view bytes) {
    FakeConnection& connection = *connections_.at(address);
    const std::string input = connection.unconsumed_input.append(bytes);
    const size_t consumed_size = connection.handler.OnReceive(input);
    if (IsConnected(address)) connection.unconsumed_input.erase(0, consumed_size);
  }

  void Close(const std::string& address) { connections_.at(address)->handler.OnClose("reset"); }

 private:
  struct FakeConnection final : Connection {
    FakeConnection(FakeEnvironment& owner, std::string peer, ConnectionHandler& receiver)
        : environment(owner), address(std::move(peer)), handler(receiver) {
      environment.connections_[address] = this;
    }
    ~FakeConnection() override { environment.connections_.erase(address); }

    char* ReserveOutput(size_t size) override {
      reserved = std::vector<char>(size);
      return reserved.data();
    }
    void CommitOutput(size_t size) override { queued.append(reserved.data(), size); }
    void Flush() override { sent += std::exchange(queued, {}); }

    FakeEnvironment& environment;
    std::string address;
    ConnectionHandler& handler;
    std::vector<char> reserved;
    std::string queued;
    std::string sent;
    std::string unconsumed_input;
  };

  Instant time_{std::chrono::hours(1)};
  std::map<std::string, FakeConnection*> connections_;
};

struct CompletionCounter final : BatchObserver {
  void OnBatchDone() override { ++count; }

  int count = 0;
};

}  // namespace slotkv::client
