#pragma once

#include "io/loop/event_loop.h"

namespace slotkv::io {

// A zero-delay timer for work whose class varies. At most one call per class is pending.
class DeferredCall {
 public:
  DeferredCall(EventLoop& loop, Callback<void(WorkClass)> function)
      : function_(std::move(function)) {
    for (size_t index = 0; index < kWorkClassCount; ++index) {
      const auto work_class = static_cast<WorkClass>(index);
      timers_[index] = loop.CreateTimer(work_class, [this, work_class] { function_(work_class); });
    }
  }
  DeferredCall(const DeferredCall&) = delete;
  DeferredCall& operator=(const DeferredCall&) = delete;

  void Schedule(WorkClass work_class) {
    timers_[static_cast<size_t>(work_class)]->StartIfInactive(Duration::zero());
  }

 private:
  Callback<void(WorkClass)> function_;
  std::array<std::unique_ptr<Timer>, kWorkClassCount> timers_;
};

}  // namespace slotkv::io
