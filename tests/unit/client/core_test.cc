#include "client/core/core.h"

#include <gmock/gmock.h>

#include <array>
#include <deque>

#include "tests/unit/client/fake_environment.h"

namespace slotkv::client {
namespace {

using protocol::ErrorCode;
using protocol::FrameType;
using protocol::KeyStatus;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

constexpr uint64_t kServerTimeMs = 1'800'000'000'000;

// Node "n0" leads the keys "b" and "c", and node "n1" the keys "a" and "d".
class CoreTest : public testing::Test {
 protected:
  void SetUp() override {
    AdvanceTime({});
    AcceptConnection("n0");
    ASSERT_EQ(environment_.TakeFrame("n0").value().header.type, FrameType::kGetRoutes);
    Deliver("n0", EncodeRoutes(5, addresses_, {0, 1}));
    ASSERT_TRUE(core_.HasRoutingTable());
  }

  void AdvanceTime(Duration duration) { environment_.AdvanceTime(core_, duration); }

  void Deliver(const std::string& address, std::string_view bytes) {
    environment_.Deliver(address, bytes);
    AdvanceTime({});
  }

  void AcceptConnection(const std::string& address) {
    const RequestFrame hello = environment_.TakeFrame(address).value();
    EXPECT_EQ(hello.header.type, FrameType::kHello);
    EXPECT_EQ(hello.body, "secret");
    EXPECT_FALSE(environment_.TakeFrame(address));
    Deliver(address, EncodeHelloReply(kServerTimeMs));
  }

  // Answers handshakes, and requests for routes with `routes_`. Returns the next get or write.
  std::optional<RequestFrame> FindRequest(const std::string& address) {
    while (std::optional<RequestFrame> frame = environment_.TakeFrame(address)) {
      if (frame->header.tag != 0) return frame;
      const bool is_hello = frame->header.type == FrameType::kHello;
      Deliver(address, is_hello ? EncodeHelloReply(kServerTimeMs) : routes_);
    }
    return std::nullopt;
  }

  // Serves only `address` until it receives a get or write. Throws after one second.
  RequestFrame WaitForRequest(const std::string& address) {
    for (int count = 0; count < 1000; ++count, AdvanceTime(milliseconds(1))) {
      if (std::optional<RequestFrame> frame = FindRequest(address)) return *frame;
    }
    throw std::runtime_error("no request reached " + address);
  }

  void AnswerRequest(const std::string& address, KeyStatus status, std::string_view payload = {}) {
    Deliver(address, EncodeResult(WaitForRequest(address).header.tag, 0, status, payload));
  }

  void SubmitGets(std::span<GetItem> items, Duration timeout = seconds(10)) {
    EXPECT_TRUE(core_.Submit({.gets = items, .timeout = timeout}, completions_));
  }

  void SubmitWrites(std::span<WriteItem> items, Duration timeout = seconds(10)) {
    EXPECT_TRUE(core_.Submit({.writes = items, .timeout = timeout}, completions_));
  }

  GetItem MakeGet(std::string_view key, size_t buffer_size = 8) {
    return {key, buffers_.emplace_back(buffer_size, '-')};
  }

  const std::vector<std::string> addresses_ = {"n0", "n1", "n2"};
  std::string routes_ = EncodeFrame(FrameType::kRoutes, {});
  std::deque<std::string> buffers_;
  CompletionCounter completions_;
  FakeEnvironment environment_;
  Core core_{{.seeds = {"n0"}, .password = "secret"}, environment_};
};

auto HasKey(std::string_view key) { return Field(&RequestItem::key, key); }

TEST_F(CoreTest, UsesATunnelOnlyWhileTheClientPortDoesNotAnswer) {
  std::array items = {GetItem{.key = "a"}};
  SubmitGets(items);
  for (int count = 0; count < 2300; ++count, AdvanceTime(milliseconds(1))) FindRequest("n0");
  ASSERT_FALSE(environment_.IsConnected("n1"));
  const RequestFrame opening_frame = environment_.TakeFrame("n0+").value();
  EXPECT_EQ(opening_frame.header.magic, protocol::kTunnelMagic);
  EXPECT_EQ(opening_frame.header.tag, 1);
  EXPECT_EQ(opening_frame.body, "secret");
  AnswerRequest("n0+", KeyStatus::kNotFound);

  for (const bool does_port_answer : {false, true}) {
    AdvanceTime(TunnelPolicy::kProbeInterval);
    SubmitGets(items);
    AnswerRequest("n0+", KeyStatus::kNotFound);
    ASSERT_TRUE(environment_.TakeFrame("n1"));
    if (does_port_answer) Deliver("n1", AsBytes(protocol::kBatchMagic));
  }
  SubmitGets(items);
  AnswerRequest("n1", KeyStatus::kNotFound);
  EXPECT_FALSE(environment_.IsConnected("n0+"));
  EXPECT_EQ(completions_.count, 4);
}

TEST_F(CoreTest, UsesATunnelAfterAnOpenConnectionAndTheNextAttemptHaveTimedOut) {
  std::array items = {GetItem{.key = "a"}};
  SubmitGets(items);
  AnswerRequest("n1", KeyStatus::kNotFound);
  SubmitGets(items);
  for (int count = 0; count < 4100; ++count, AdvanceTime(milliseconds(1))) {
    for (const char* const address : {"n0", "n2"}) FindRequest(address);
  }
  ASSERT_FALSE(environment_.IsConnected("n1"));
  const std::string tunnel = environment_.IsConnected("n0+") ? "n0+" : "n2+";
  EXPECT_EQ(environment_.TakeFrame(tunnel).value().header.magic, protocol::kTunnelMagic);
  AnswerRequest(tunnel, KeyStatus::kNotFound);
  EXPECT_EQ(completions_.count, 2);
}

TEST_F(CoreTest, CatalogRequestAvoidsASilentNodeAndIsRepeatedWhileUnavailable) {
  using protocol::CatalogStatus;
  for (uint64_t version = 1; version <= 8; ++version) {
    CatalogRequest request{FrameType::kChangeCatalog, "command"};
    ASSERT_TRUE(core_.Submit({.timeout = seconds(10), .catalog_request = &request}, completions_));
    for (const CatalogStatus status : {CatalogStatus::kUnavailable, CatalogStatus::kConflict}) {
      const RequestFrame frame = WaitForRequest("n0");
      EXPECT_EQ(frame.body, "command");
      const protocol::CatalogReply reply{.status = status, .version = version};
      Deliver("n0", EncodeFrame(FrameType::kCatalogReply, EncodeRecord(reply), frame.header.tag));
    }
    ASSERT_EQ(completions_.count, version);
    EXPECT_EQ(request.status, Status::kOk);
    EXPECT_EQ(request.reply.version, version);
  }
}

TEST_F(CoreTest, OnlyACatalogCommandHasAnUnknownOutcomeAtItsTimeout) {
  std::array requests = {CatalogRequest{FrameType::kReadCatalog},
                         CatalogRequest{FrameType::kChangeCatalog}};
  for (CatalogRequest& request : requests) {
    ASSERT_TRUE(core_.Submit({.timeout = seconds(5), .catalog_request = &request}, completions_));
  }
  AdvanceTime(seconds(5));
  EXPECT_EQ(requests[0].status, Status::kTimeout);
  EXPECT_EQ(requests[1].status, Status::kUnknownOutcome);
}

TEST_F(CoreTest, DeniedCatalogCommandHasAnUnknownOutcomeOnlyAfterAnOpenAttempt) {
  for (const bool has_open_attempt : {false, true}) {
    CatalogRequest request{FrameType::kChangeCatalog, "command"};
    ASSERT_TRUE(core_.Submit({.timeout = seconds(10), .catalog_request = &request}, completions_));
    if (has_open_attempt) {
      const protocol::CatalogReply reply{protocol::CatalogStatus::kUnavailable};
      Deliver("n0", EncodeFrame(FrameType::kCatalogReply, EncodeRecord(reply),
                                WaitForRequest("n0").header.tag));
    }
    Deliver("n0", EncodeFrame(FrameType::kError, AsBytes(protocol::ErrorCode::kPermissionDenied),
                              WaitForRequest("n0").header.tag));
    EXPECT_EQ(request.status,
              has_open_attempt ? Status::kUnknownOutcome : Status::kPermissionDenied);
  }
}

TEST_F(CoreTest, SendsTheRowFlagAndWriterTokenAndReportsTheirRefusals) {
  WriteItem write{"b", "value"};
  ASSERT_TRUE(core_.Submit(
      {.writes = {&write, 1}, .timeout = seconds(1), .has_row_keys = true, .writer_token = 7},
      completions_));
  RequestFrame frame = WaitForRequest("n0");
  EXPECT_EQ(frame.items.at(0).write_header.flags,
            protocol::kRowFlag | 7 << protocol::kWriterTokenShift);
  Deliver("n0", EncodeResult(frame.header.tag, 0, KeyStatus::kTokenRevoked));
  EXPECT_EQ(write.status, Status::kSuperseded);

  GetItem get = MakeGet("b");
  ASSERT_TRUE(
      core_.Submit({.gets = {&get, 1}, .timeout = seconds(1), .has_row_keys = true}, completions_));
  frame = WaitForRequest("n0");
  EXPECT_NE(frame.header.flags & protocol::kRowKeysFlag, 0);
  Deliver("n0", EncodeResult(frame.header.tag, 0, KeyStatus::kTableDropped));
  EXPECT_EQ(get.status, Status::kTableDropped);
}

TEST_F(CoreTest, RetryThatIsRefusedForADroppedTableHasNoUnknownOutcome) {
  WriteItem write{"b", "value"};
  SubmitWrites({&write, 1});
  AnswerRequest("n0", KeyStatus::kUnknownOutcome);
  AnswerRequest("n0", KeyStatus::kTableDropped);
  EXPECT_EQ(write.status, Status::kTableDropped);
}

TEST_F(CoreTest, SendsOneFramePerNodeAndDuplicateKeysOnce) {
  EXPECT_FALSE(environment_.IsConnected("n1"));
  std::array items = {MakeGet("b", 2), MakeGet("a"), MakeGet("c"), MakeGet("b")};
  SubmitGets(items);
  const RequestFrame first = FindRequest("n0").value();
  const RequestFrame second = FindRequest("n1").value();
  EXPECT_THAT(first.items, ElementsAre(HasKey("c"), HasKey("b")));
  EXPECT_THAT(second.items, ElementsAre(HasKey("a")));
  EXPECT_FALSE(environment_.IsConnected("n2"));

  const std::string replies = EncodeResult(first.header.tag, 1, KeyStatus::kOk, "value") +
                              EncodeResult(first.header.tag, 0, KeyStatus::kNotFound);
  for (const char byte : replies) Deliver("n0", {&byte, 1});
  EXPECT_EQ(completions_.count, 0);
  Deliver("n1", EncodeResult(second.header.tag, 0, KeyStatus::kOk));
  EXPECT_EQ(completions_.count, 1);
  EXPECT_EQ(items[0].status, Status::kBufferTooSmall);
  EXPECT_EQ(items[0].value_size, 5);
  EXPECT_EQ(items[1].GetValue(), "");
  EXPECT_EQ(items[2].status, Status::kNotFound);
  EXPECT_EQ(items[3].GetValue(), "value");
}

TEST_F(CoreTest, EachAttemptHasItsSendTimeAndRemainingTimeout) {
  std::array items = {MakeGet("a")};
  const Instant deadline = environment_.GetTime() + seconds(10);
  SubmitGets(items, seconds(10));
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(environment_.TakeFrame("n1").value().header.type, FrameType::kHello);
    Deliver("n1", EncodeHelloReply(kServerTimeMs));
    const protocol::RequestTiming timing = FindRequest("n1").value().timing;
    const Instant now = environment_.GetTime();
    EXPECT_EQ(Instant(Duration(timing.send_time_ns)), now);
    EXPECT_EQ(Duration(timing.timeout_ns), deadline - now);
    environment_.Close("n1");
    AdvanceTime(NodeLink::kMaxReconnectDelay);
  }
}

TEST_F(CoreTest, SendsNoExpiredWrite) {
  std::array items = {WriteItem{"b", "value"}};
  SubmitWrites(items, Duration::zero());
  EXPECT_FALSE(FindRequest("n0"));
  AdvanceTime({});
  EXPECT_EQ(items[0].status, Status::kTimeout);
}

TEST_F(CoreTest, SendsLastValidWriteOfKey) {
  const std::string large_value(protocol::kMaxValueBytes + 1, 'v');
  const std::string large_key(protocol::kMaxKeyBytes + 1, 'k');
  std::array<WriteItem, 4> items = {{{"b", "old"}, {"b", "new"}, {"b", large_value}, {large_key}}};
  SubmitWrites(items);
  const RequestFrame frame = WaitForRequest("n0");
  EXPECT_THAT(frame.items, ElementsAre(Field(&RequestItem::value, "new")));
  Deliver("n0", EncodeResult(frame.header.tag, 0, KeyStatus::kDiskFull));
  EXPECT_EQ(items[0].status, Status::kDiskFull);
  EXPECT_EQ(items[1].status, Status::kDiskFull);
  EXPECT_EQ(items[2].status, Status::kValueTooLarge);
  EXPECT_EQ(items[3].status, Status::kKeyTooLarge);
}

TEST_F(CoreTest, FinishesEmptyAndOversizedBatchesLocally) {
  EXPECT_FALSE(core_.Submit({}, completions_));
  std::vector<GetItem> items(protocol::kMaxBatchKeys + 1);
  EXPECT_FALSE(core_.Submit({.gets = items}, completions_));
  EXPECT_EQ(items.back().status, Status::kBatchTooLarge);
  EXPECT_FALSE(FindRequest("n0"));
}

TEST_F(CoreTest, SplitsAtFrameLimitAndBoundsBytesInFlight) {
  const std::string value(protocol::kMaxValueBytes, 'v');
  std::vector<WriteItem> items(9);
  for (WriteItem& item : items) {
    item = {buffers_.emplace_back("{b}" + std::to_string(buffers_.size())), value};
  }
  SubmitWrites(items);
  const RequestFrame first = FindRequest("n0").value();
  EXPECT_EQ(first.items.size(), 3);
  EXPECT_EQ(FindRequest("n0").value().items.size(), 3);
  EXPECT_FALSE(FindRequest("n0"));
  for (size_t index = 0; index < 3; ++index) {
    Deliver("n0", EncodeResult(first.header.tag, index, KeyStatus::kOk));
  }
  EXPECT_EQ(FindRequest("n0").value().items.size(), 3);
}

TEST_F(CoreTest, DiscardsReplyThatFollowsDeadline) {
  std::array items = {MakeGet("b"), MakeGet("c")};
  SubmitGets(items, milliseconds(5));
  const uint32_t old_tag = WaitForRequest("n0").header.tag;
  Deliver("n0", EncodeResult(old_tag, 0, KeyStatus::kOk, "in time"));
  AdvanceTime(milliseconds(5));
  EXPECT_EQ(completions_.count, 1);
  EXPECT_EQ(items[0].GetValue(), "in time");
  EXPECT_EQ(items[1].status, Status::kTimeout);

  std::array later_items = {MakeGet("b"), MakeGet("c")};
  SubmitGets(later_items);
  EXPECT_NE(WaitForRequest("n0").header.tag, old_tag);
  Deliver("n0", EncodeResult(old_tag, 1, KeyStatus::kOk, "late"));
  EXPECT_EQ(buffers_[1], "--------");
  EXPECT_EQ(buffers_[3], "--------");
}

TEST_F(CoreTest, ReportsUnknownOutcomeOnlyForSentWrites) {
  for (const bool is_cancelled : {false, true}) {
    std::array<WriteItem, 2> items = {{{"b", "sent"}, {"a", "awaits the handshake"}}};
    SubmitWrites(items, milliseconds(5));
    if (is_cancelled) core_.Cancel();
    AdvanceTime(milliseconds(5));
    EXPECT_EQ(items[0].status, Status::kUnknownOutcome);
    EXPECT_EQ(items[1].status, is_cancelled ? Status::kCancelled : Status::kTimeout);
  }
  EXPECT_FALSE(FindRequest("n1"));
}

TEST_F(CoreTest, FollowsRedirectFromNewerMapOnly) {
  std::array items = {MakeGet("b")};
  SubmitGets(items);
  AnswerRequest("n0", KeyStatus::kMoved, AsBytes(protocol::MovedPayload{4, 2}));
  AnswerRequest("n0", KeyStatus::kMoved, AsBytes(protocol::MovedPayload{6, 2}));
  AnswerRequest("n2", KeyStatus::kOk, "value");
  EXPECT_EQ(items[0].GetValue(), "value");
}

TEST_F(CoreTest, FollowsTheRedirectsOfSeveralNodesWithoutBackoff) {
  std::array items = {MakeGet("a"), MakeGet("b")};
  SubmitGets(items);
  for (const char* const address : {"n0", "n1"}) {
    AnswerRequest(address, KeyStatus::kMoved, AsBytes(protocol::MovedPayload{6, 2}));
    EXPECT_TRUE(FindRequest("n2")) << address;
  }
}

TEST_F(CoreTest, ReroutesWriteFromSilentLeaderWithSameId) {
  WriteItem item{"b", "value"};
  SubmitWrites({&item, 1});
  const RequestFrame first = WaitForRequest("n0");
  EXPECT_EQ(first.items[0].write_header.flags, 0);
  EXPECT_EQ(first.items[0].write_header.request.timestamp_ms, kServerTimeMs);

  routes_ = EncodeRoutes(6, addresses_, {2, 1});
  const RequestFrame retry = WaitForRequest("n2");
  EXPECT_EQ(retry.items[0].write_header.request, first.items[0].write_header.request);
  EXPECT_EQ(retry.items[0].write_header.flags, protocol::kRetryFlag);
  Deliver("n0", EncodeResult(first.header.tag, 0, KeyStatus::kUnavailable));
  EXPECT_EQ(completions_.count, 0);
  Deliver("n2", EncodeResult(retry.header.tag, 0, KeyStatus::kOk));
  EXPECT_EQ(completions_.count, 1);
  EXPECT_EQ(item.status, Status::kOk);
}

TEST_F(CoreTest, ReroutesTheOldestCallFirst) {
  std::array items = {WriteItem{"{b}0"}, WriteItem{"{b}1"}, WriteItem{"{b}2"}, WriteItem{"{b}3"}};
  for (WriteItem& item : items) {
    SubmitWrites({&item, 1});
    AdvanceTime(milliseconds(1));
  }
  AnswerRequest("n0", KeyStatus::kOk);  // The newest call takes the pool index of the oldest.
  routes_ = EncodeRoutes(6, addresses_, {2, 1});
  for (const WriteItem& item : std::span(items).subspan(1)) {
    const RequestFrame retry = WaitForRequest("n2");
    EXPECT_THAT(retry.items, ElementsAre(HasKey(item.key)));
    Deliver("n2", EncodeResult(retry.header.tag, 0, KeyStatus::kOk));
  }
  EXPECT_EQ(completions_.count, items.size());
}

TEST_F(CoreTest, RefreshesRoutesAfterShortTimeouts) {
  routes_ = EncodeRoutes(6, addresses_, {2, 1});
  std::optional<RequestFrame> request;
  for (int count = 0; count < 200 && !request; ++count) {
    std::array items = {MakeGet("b")};
    SubmitGets(items, milliseconds(5));
    request = FindRequest("n2");
    AdvanceTime(milliseconds(5));
  }
  EXPECT_TRUE(request);
}

TEST_F(CoreTest, ReconnectsAfterSilence) {
  std::array items = {MakeGet("b")};
  SubmitGets(items);
  WaitForRequest("n0");
  AdvanceTime(NodeLink::kSilenceTimeout + Core::kStallTime);
  AcceptConnection("n0");
  AnswerRequest("n0", KeyStatus::kOk, "value");
  EXPECT_EQ(items[0].GetValue(), "value");
}

TEST_F(CoreTest, KeepsConnectionToNodeThatHoldsRequestButAnswersProbes) {
  WriteItem item{"b", "value"};
  SubmitWrites({&item, 1});
  const uint32_t tag = WaitForRequest("n0").header.tag;
  for (int count = 0; count < 30; ++count) {
    AdvanceTime(milliseconds(100));
    ASSERT_FALSE(FindRequest("n0")) << "the write was sent again";
  }
  Deliver("n0", EncodeResult(tag, 0, KeyStatus::kOk, {}));
  EXPECT_EQ(item.status, Status::kOk);
}

TEST_F(CoreTest, ReportsAnyFailureAfterUnknownAttemptAsUnknownOutcome) {
  for (const KeyStatus failure : {KeyStatus::kDiskFull, KeyStatus::kRequestIdRejected}) {
    for (const bool is_connection_lost : {false, true}) {
      WriteItem item{"b", "value"};
      SubmitWrites({&item, 1});
      if (is_connection_lost) {
        environment_.Close("n0");
      } else {
        AnswerRequest("n0", KeyStatus::kUnknownOutcome);
      }
      AnswerRequest("n0", KeyStatus::kUnavailable);
      AnswerRequest("n0", failure, AsBytes(kServerTimeMs));
      EXPECT_EQ(item.status, Status::kUnknownOutcome);
    }
  }
  EXPECT_EQ(completions_.count, 4);
}

TEST_F(CoreTest, ReplacesRejectedIdAndCorrectsClock) {
  constexpr uint64_t kAcceptedTimeMs = kServerTimeMs - 3'600'000;
  WriteItem item{"b"};
  SubmitWrites({&item, 1});
  const RequestFrame first = WaitForRequest("n0");
  Deliver("n0", EncodeResult(first.header.tag, 0, KeyStatus::kRequestIdRejected,
                             AsBytes(kAcceptedTimeMs)));
  const RequestFrame second = WaitForRequest("n0");
  EXPECT_NE(second.items[0].write_header.request.nonce, first.items[0].write_header.request.nonce);
  EXPECT_EQ(second.items[0].write_header.request.timestamp_ms, kAcceptedTimeMs);
  EXPECT_EQ(second.items[0].write_header.flags, 0);
  Deliver("n0", EncodeResult(second.header.tag, 0, KeyStatus::kOk));

  AdvanceTime(milliseconds(7));
  SubmitWrites({&item, 1});
  EXPECT_EQ(WaitForRequest("n0").items[0].write_header.request.timestamp_ms, kAcceptedTimeMs + 7);
}

TEST_F(CoreTest, NeverReplacesTheCallersWriteId) {
  for (const bool is_repeated : {false, true}) {
    WriteItem item{.key = "b", .id = core_.CreateWriteId()};
    item.id.is_repeated = is_repeated;
    SubmitWrites({&item, 1});
    for (const KeyStatus status : {KeyStatus::kUnavailable, KeyStatus::kRequestIdRejected}) {
      const RequestFrame frame = WaitForRequest("n0");
      const protocol::WriteItemHeader& header = frame.items[0].write_header;
      EXPECT_EQ(header.request, (protocol::RequestId{item.id.nonce, item.id.timestamp_ms}));
      EXPECT_EQ(header.flags, is_repeated ? protocol::kRetryFlag : 0);
      Deliver("n0", EncodeResult(frame.header.tag, 0, status, AsBytes(kServerTimeMs)));
    }
    EXPECT_EQ(item.status, is_repeated ? Status::kUnknownOutcome : Status::kInvalidItem);
  }
}

TEST_F(CoreTest, HasTheFailureOfACallersWriteIdLogged) {
  WriteItem item{.key = "b", .condition = Condition::kIfPresent, .id = core_.CreateWriteId()};
  SubmitWrites({&item, 1});
  const RequestFrame frame = WaitForRequest("n0");
  EXPECT_EQ(frame.items[0].write_header.flags, protocol::kRetryFlag | protocol::kOptionsFlag);
  Deliver("n0",
          EncodeResult(frame.header.tag, 0, KeyStatus::kRequestIdRejected, AsBytes(kServerTimeMs)));
  EXPECT_EQ(item.status, Status::kInvalidItem);  // No earlier attempt can have taken effect.
}

TEST_F(CoreTest, AcknowledgesNoWriteIdThatItHasNotSent) {
  for (const size_t id_index : {0, 1}) {
    std::vector<WriteItem> items = {{"b", "old"}, {"b", "new"}};
    items[id_index].id = core_.CreateWriteId();
    SubmitWrites(items);
    AnswerRequest("n0", KeyStatus::kOk);
    EXPECT_EQ(items[0].status, Status::kOk);
    EXPECT_EQ(items[1].status, Status::kInvalidItem);
  }
}

TEST_F(CoreTest, TimestampsDoNotGoBackWithTheNodesClock) {
  WriteItem item{"b", "value"};
  SubmitWrites({&item, 1});
  AnswerRequest("n0", KeyStatus::kOk);
  AdvanceTime(seconds(30));
  environment_.Close("n0");
  SubmitWrites({&item, 1});  // The next handshake reports kServerTimeMs again.
  EXPECT_GE(WaitForRequest("n0").items[0].write_header.request.timestamp_ms,
            kServerTimeMs + 30'000);
}

TEST_F(CoreTest, TimestampsFollowTheRepliesAfterAPauseUnlessThatIsRejected) {
  WriteItem item{"b", "value"};
  // Returns the timestamp of the attempt.
  const auto answer_at_node_time = [&](Duration node_time, KeyStatus status,
                                       std::string_view payload = {}) {
    const RequestFrame request = WaitForRequest("n0");
    std::string body(AsBytes(node_time.count()));
    AppendFixed(body, protocol::ResultHeader{0, status, 0, static_cast<uint32_t>(payload.size())});
    Deliver("n0",
            SetFlags(EncodeFrame(FrameType::kResults, body.append(payload), request.header.tag, 1),
                     protocol::kClockFlag));
    return request.items.at(0).write_header.request.timestamp_ms;
  };
  for (const uint64_t expected_lead_ms : {0, 20'000, 20'000}) {
    SubmitWrites({&item, 1});
    EXPECT_EQ(answer_at_node_time(seconds(20), KeyStatus::kOk), kServerTimeMs + expected_lead_ms);
  }
  SubmitWrites({&item, 1});
  answer_at_node_time(seconds(20), KeyStatus::kRequestIdRejected, AsBytes(kServerTimeMs));
  answer_at_node_time(seconds(20) + milliseconds(1), KeyStatus::kOk);
  SubmitWrites({&item, 1});
  EXPECT_LT(answer_at_node_time(seconds(20), KeyStatus::kOk), kServerTimeMs + 100);
}

TEST_F(CoreTest, TimestampsFollowTheFastestNodesClock) {
  AdvanceTime(seconds(30));
  WriteItem item{"a", "value"};
  SubmitWrites({&item, 1});  // The handshake of "n1" reports a time that is 30 s behind "n0".
  EXPECT_GE(WaitForRequest("n1").items[0].write_header.request.timestamp_ms,
            kServerTimeMs + 30'000);
}

TEST_F(CoreTest, AllNodesGetTheTimestampsOfASlotThatIsHoursAhead) {
  constexpr uint64_t kAcceptedTimeMs = kServerTimeMs + 7'200'000;
  WriteItem item{"b", "value"};
  SubmitWrites({&item, 1});
  Deliver("n0", EncodeResult(WaitForRequest("n0").header.tag, 0, KeyStatus::kRequestIdRejected,
                             AsBytes(kAcceptedTimeMs)));
  AnswerRequest("n0", KeyStatus::kOk);
  item.key = "a";
  SubmitWrites({&item, 1});
  EXPECT_GE(WaitForRequest("n1").items[0].write_header.request.timestamp_ms, kAcceptedTimeMs);
}

TEST_F(CoreTest, OnlyAFinalRefusalDecidesAnEarlierAttempt) {
  for (const uint8_t flags : {uint8_t{0}, protocol::kFinalRefusalFlag}) {
    WriteItem item{"b", "value"};
    SubmitWrites({&item, 1});
    AnswerRequest("n0", KeyStatus::kUnknownOutcome);
    Deliver("n0",
            EncodeResult(WaitForRequest("n0").header.tag, 0, KeyStatus::kDiskFull, {}, flags));
    EXPECT_EQ(item.status, flags == 0 ? Status::kUnknownOutcome : Status::kDiskFull);
  }
}

TEST_F(CoreTest, KeepAliveFramesKeepASilentConnectionOpen) {
  WriteItem item{"b", "value"};
  SubmitWrites({&item, 1});
  const RequestFrame request = WaitForRequest("n0");
  for (int count = 0; count < 20; ++count) {
    AdvanceTime(protocol::kKeepAliveInterval);
    Deliver("n0", EncodeFrame(FrameType::kKeepAlive, ""));
  }
  Deliver("n0", EncodeResult(request.header.tag, 0, KeyStatus::kOk));
  EXPECT_EQ(completions_.count, 1);
  EXPECT_EQ(item.status, Status::kOk);
}

TEST_F(CoreTest, RefusalAtTheAddressOfAFormerLeaderFailsNoItem) {
  WriteItem item{"a", "value"};
  SubmitWrites({&item, 1});
  ASSERT_TRUE(environment_.TakeFrame("n1"));
  Deliver("n1", EncodeError(0, ErrorCode::kUnauthenticated, "wrong password"));
  EXPECT_EQ(completions_.count, 0);
  routes_ = EncodeRoutes(6, addresses_, {0, 0});
  AnswerRequest("n0", KeyStatus::kOk);
  EXPECT_EQ(completions_.count, 1);
  EXPECT_EQ(item.status, Status::kOk);
}

TEST_F(CoreTest, LastingRefusalOfALeaderFailsItsItems) {
  WriteItem item{"a", "value"};
  SubmitWrites({&item, 1});
  for (int count = 0; count < 250 && completions_.count == 0; ++count) {
    if (environment_.TakeFrame("n1")) {
      Deliver("n1", EncodeError(0, ErrorCode::kUnauthenticated, "wrong password"));
    }
    for (const char* const address : {"n0", "n2"}) FindRequest(address);
    AdvanceTime(milliseconds(10));
  }
  EXPECT_EQ(item.status, Status::kUnauthenticated);
}

TEST_F(CoreTest, RetriesOverloadButNotOtherErrors) {
  WriteItem item{"b", "value"};
  SubmitWrites({&item, 1});
  Deliver("n0", EncodeError(WaitForRequest("n0").header.tag, ErrorCode::kOverloaded, "busy"));
  Deliver("n0", EncodeError(WaitForRequest("n0").header.tag, ErrorCode::kLimitExceeded, "large"));
  EXPECT_EQ(item.status, Status::kBatchTooLarge);
}

TEST_F(CoreTest, ClosesConnectionOnMalformedReply) {
  constexpr uint32_t kTag = 1;
  const std::pair<std::string_view, std::string> test_cases[] = {
      {"unknown tag", EncodeResult(kTag + 9, 0, KeyStatus::kOk)},
      {"item index too large", EncodeResult(kTag, 2, KeyStatus::kOk)},
      {"repeated result",
       EncodeResult(kTag, 1, KeyStatus::kOk) + EncodeResult(kTag, 1, KeyStatus::kOk)},
      {"unknown status", EncodeResult(kTag, 0, static_cast<KeyStatus>(99))},
      {"short redirect", EncodeResult(kTag, 0, KeyStatus::kMoved, "x")},
      {"missing result", EncodeFrame(FrameType::kResults, {}, kTag, 1)},
      {"oversized frame", std::string(AsBytes(protocol::FrameHeader{.body_size = UINT32_MAX}))},
  };
  for (const auto& [name, reply] : test_cases) {
    SCOPED_TRACE(name);
    std::array items = {MakeGet("b"), MakeGet("c")};
    SubmitGets(items);
    ASSERT_EQ(WaitForRequest("n0").header.tag, kTag);
    Deliver("n0", reply);
    EXPECT_EQ(items[0].status, Status::kProtocolError);
    EXPECT_FALSE(environment_.IsConnected("n0"));
  }
}

TEST(CoreBootstrapTest, ExplainsWhyEachSeedFailed) {
  FakeEnvironment environment;
  Core core({.seeds = {"http", "locked", "down"}, .password = "secret"}, environment);
  environment.AdvanceTime(core, {});
  environment.Deliver("http", "HTTP/1.1 400\r\n");
  environment.Deliver("locked", EncodeError(0, ErrorCode::kUnauthenticated, "wrong password"));
  environment.Close("down");
  EXPECT_FALSE(core.AreAllSeedsRejected());
  EXPECT_EQ(core.DescribeSeedProblems(),
            R"(http: the port is not slotkv's client port; it sent "HTTP/1.1 400\r\n"; )"
            R"(locked: the node refused the password: "wrong password"; down: reset)");

  environment.AdvanceTime(core, Core::kRefreshInterval);
  environment.Deliver("down", std::string(AsBytes(protocol::FrameHeader{.version = 7})));
  EXPECT_TRUE(core.AreAllSeedsRejected());
  EXPECT_THAT(core.DescribeSeedProblems(), HasSubstr("protocol version 7, not 3"));
}

TEST_F(CoreTest, LargeWriteOnASlowLinkGetsMoreTimeAfterEachSilence) {
  const std::string value(kMiB, 'v');
  std::array items = {WriteItem{"b", value}};
  SubmitWrites(items, seconds(60));
  constexpr Duration kTransferTime = seconds(7);
  constexpr Duration kStep = std::chrono::microseconds(20);
  for (int attempt = 0; attempt < 3; ++attempt) {
    const uint32_t tag = WaitForRequest("n0").header.tag;
    Duration elapsed{};
    // A reconnection follows a backoff, so each step sees a closed connection.
    for (; elapsed < kTransferTime && environment_.IsConnected("n0"); elapsed += kStep) {
      AdvanceTime(kStep);
    }
    ASSERT_EQ(elapsed >= kTransferTime, attempt == 2);
    if (attempt == 2) Deliver("n0", EncodeResult(tag, 0, KeyStatus::kOk));
  }
  EXPECT_EQ(completions_.count, 1);
  EXPECT_EQ(items[0].status, Status::kOk);
}

TEST_F(CoreTest, SilencesOfAFastLinkDoNotLengthenItsTimeout) {
  const std::string value(kMiB, 'v');
  for (int count = 0; count < 3; ++count) {
    std::array items = {WriteItem{"b", value}};
    SubmitWrites(items, seconds(60));
    WaitForRequest("n0");
    AdvanceTime(NodeLink::kSilenceTimeout * 3 / 2);
    AnswerRequest("n0", KeyStatus::kOk);  // On a new connection.
    ASSERT_EQ(completions_.count, count + 1);
  }
}

TEST_F(CoreTest, RareShortCallsLoadAnOlderRoutingTableAfterARollback) {
  const std::string older_routes = EncodeRoutes(2, addresses_, {2, 2});
  WriteItem item{.key = "b", .value = "value"};
  for (const Status expected_status : {Status::kTimeout, Status::kOk}) {
    SubmitWrites({&item, 1}, seconds(1));
    for (int step = 0; step < 10'000; ++step, AdvanceTime(milliseconds(1))) {
      for (const std::string& address : addresses_) {
        while (const std::optional<RequestFrame> frame = environment_.TakeFrame(address)) {
          const uint32_t tag = frame->header.tag;
          if (frame->header.type == FrameType::kHello) {
            Deliver(address, EncodeHelloReply(kServerTimeMs));
          } else if (frame->header.type == FrameType::kGetRoutes) {
            Deliver(address,
                    LoadFixed<MapVersion>(frame->body.data()) < 2 ? older_routes : routes_);
          } else if (address == "n2") {
            Deliver(address, EncodeResult(tag, 0, KeyStatus::kOk));
          } else {
            Deliver(address,
                    EncodeResult(tag, 0, KeyStatus::kMoved, AsBytes(protocol::MovedPayload{2, 2})));
          }
        }
      }
    }
    EXPECT_EQ(item.status, expected_status);
  }
}

// During an outage of etcd, the nodes name a provisional leader without a new map version.
TEST_F(CoreTest, ReloadsItsRoutingTableWhileALeaderIsUnreachable) {
  for (const auto& [old_node, new_node, timeout] :
       {std::tuple<NodeId, NodeId, Duration>(1, 2, milliseconds(20)), {2, 1, seconds(10)}}) {
    const std::string& old_leader = addresses_[old_node];
    const std::string& new_leader = addresses_[new_node];
    const std::string routes = EncodeRoutes(5, addresses_, {0, new_node});
    WriteItem item{.key = "a", .value = "value"};
    int submission_count = completions_.count;
    int table_count = 0;
    bool is_written = false;
    for (int step = 0; step < 2000 && !is_written; ++step, AdvanceTime(milliseconds(1))) {
      if (submission_count == completions_.count) {
        ++submission_count;
        SubmitWrites({&item, 1}, timeout);
      }
      // No tunnel reaches it either.
      for (const std::string& address : {old_leader, addresses_[0] + "+", new_leader + "+"}) {
        if (environment_.IsConnected(address)) environment_.Close(address);
      }
      for (const std::string& address : {addresses_[0], new_leader}) {
        while (const std::optional<RequestFrame> frame = environment_.TakeFrame(address)) {
          if (frame->header.type == FrameType::kHello) {
            Deliver(address, EncodeHelloReply(kServerTimeMs));
          } else if (frame->header.type == FrameType::kGetRoutes) {
            const bool is_newer = LoadFixed<MapVersion>(frame->body.data()) < 5;
            table_count += is_newer ? 1 : 0;
            Deliver(address, is_newer ? routes : routes_);
          } else {
            Deliver(address, EncodeResult(frame->header.tag, 0, KeyStatus::kOk));
            is_written = true;
          }
        }
      }
    }
    ASSERT_TRUE(is_written);
    EXPECT_EQ(item.status, Status::kOk);
    EXPECT_EQ(table_count, 1);
  }
}

}  // namespace
}  // namespace slotkv::client
