// Plays the other end of a simulated node's peer connection, as dialer or as acceptor. Without the
// secret it must never be connected; with it, exactly the frames before the first invalid one must
// be delivered, however the bytes are fragmented and the receiver pauses.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "io/peer/peer_wire.h"
#include "tests/simulation/world/world.h"
#include "tests/unit/io/recording_handler.h"
#include "tests/unit/io/recording_peer.h"

namespace slotkv::io {
namespace {

using namespace std::chrono_literals;

// Returns a mix of arbitrary bytes, keepalives and frames with valid checksums.
std::string ConsumeFrames(FuzzedDataProvider& provider) {
  std::string bytes;
  while (provider.remaining_bytes() > 0) {
    const int kind = provider.ConsumeIntegralInRange(0, 3);
    const std::string contents = provider.ConsumeRandomLengthString();
    if (kind == 0) {
      bytes += contents;
    } else if (kind == 1) {
      AppendFixed(bytes, FrameHeader{});
    } else {
      std::string frame(sizeof(FrameHeader) + contents.size(), '\0');
      StoreFrame(frame.data(), contents, "");
      bytes += frame;
    }
  }
  return bytes;
}

std::vector<std::string> DecodeMessages(std::string_view bytes) {
  using enum DecodedFrame::Kind;
  std::vector<std::string> messages;
  while (true) {
    const DecodedFrame frame = DecodeFrame(bytes);
    if (frame.kind == kIncomplete || frame.kind == kCorrupt) return messages;
    if (frame.kind == kMessage) messages.emplace_back(frame.message);
    bytes.remove_prefix(sizeof(FrameHeader) + frame.message.size());
  }
}

void RunConnection(FuzzedDataProvider& provider) {
  simulation::World world(provider.ConsumeIntegral<uint8_t>());
  world.GetNetwork().GetConditions().fragmentation_probability = 0.7;
  const auto process = world.AddMachine("machine").StartProcess();
  EventLoop& loop = process->GetLoop(0);
  const AddressBook addresses = {{1, "machine:2"}};
  RecordingPeer peer;
  peer.addresses = &addresses;
  peer.is_refusing = provider.ConsumeBool();
  const auto network = PeerNetwork::Create({0, "machine:1", {{"secret"}}},
                                           process->GetControlLoop(), process->GetServingLoops())
                           .value();
  PeerTransport& transport = network->GetTransport(0);
  transport.SetHandler(peer);
  network->Start("cluster", 1);
  world.RunFor(1ms);

  const PeerIdentity identity{{1, 1}, "cluster", {{"secret"}}};
  const PeerHello hello = MakeHello(identity, loop);
  const bool is_dialer = provider.ConsumeBool();
  const bool sends_hello = provider.ConsumeBool();
  const bool sends_proof = sends_hello && provider.ConsumeBool();
  RecordingHandler remote;
  if (is_dialer) {
    remote.stream = loop.Connect("machine:1", remote);
  } else {
    SLOTKV_CHECK(loop.Listen("machine:2",
                             [&](Socket socket) {
                               if (!remote.stream)
                                 remote.stream = loop.Adopt(std::move(socket), remote);
                             })
                     .ok());
    transport.GetLink({1, 0}).Send("message", "");
  }
  world.RunFor(10ms);
  if (sends_hello) remote.stream->Write(AsBytes(hello));
  world.RunFor(10ms);
  if (sends_proof) {
    const auto other_hello = ByteReader(remote.received).ReadFixed<PeerHello>();
    remote.stream->Write(AsBytes(
        is_dialer ? ComputeProof(identity, {{other_hello, hello}, "secret"}, PeerRole::kDialer)
                  : ComputeProof(identity, {{hello, other_hello}, "secret"}, PeerRole::kAcceptor)));
  }
  const std::string frames = ConsumeFrames(provider);
  remote.stream->Write(frames);
  world.RunFor(10ms);
  peer.is_refusing = false;
  transport.ResumeInput();
  world.RunFor(100ms);

  SLOTKV_CHECK(peer.connected_endpoints.size() == (sends_proof ? 1 : 0));
  SLOTKV_CHECK(peer.messages == DecodeMessages(sends_proof ? frames : ""));
  process->Crash();
}

}  // namespace
}  // namespace slotkv::io

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider provider(data, size);
  slotkv::io::RunConnection(provider);
  return 0;
}
