#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "tests/simulation/cluster/native_client.h"

namespace slotkv::simulation {

// Runs blocking code that uses a Client in simulated time, on a machine of its own. The code has a
// thread, which runs only while that of the world waits, so a run stays deterministic.
class BlockingClient {
 public:
  using DelayFunction = std::function<Duration(const client::StreamRequest&)>;

  BlockingClient(RunContext& context, History& history, const std::string& machine_name);
  // Cancels all calls, and waits until the function has returned. The world must not run later.
  ~BlockingClient();

  // Calls `function` once the world runs. It must not throw. Requires: not IsRunning().
  void Start(std::function<void(Client&)> function);
  bool IsRunning() const { return is_running_; }
  // Sends each later stream request by itself, after the delay that `draw_delay` returns.
  void SetStreamDelay(DelayFunction draw_delay) { draw_stream_delay_ = std::move(draw_delay); }

 private:
  class SimulatedBackend;

  // Each blocks the calling thread until the other one switches back.
  void SwitchToFunction() { SwitchThread(/*is_function_turn=*/true); }
  void SwitchToWorld() { SwitchThread(/*is_function_turn=*/false); }
  void SwitchThread(bool is_function_turn);
  void ScheduleWakeUp(Duration delay);

  RunContext& context_;
  NativeClient native_client_;
  const std::unique_ptr<Client> client_;
  DelayFunction draw_stream_delay_;
  bool is_running_ = false;
  bool is_stopped_ = false;

  std::thread thread_;
  std::mutex mutex_;
  std::condition_variable turn_changed_;
  bool is_function_turn_ = false;
};

}  // namespace slotkv::simulation
