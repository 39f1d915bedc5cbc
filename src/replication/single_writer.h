#pragma once

namespace slotkv::replication {

// A value that any code may read and only the class `Writer` may change. It lets a component keep
// its state inside a Replica or a Peer, next to what other components use at the same time.
template <typename Value, typename Writer>
class SingleWriter {
 public:
  SingleWriter() = default;
  explicit SingleWriter(const Value& value) : value_(value) {}

  const Value& operator*() const { return value_; }
  const Value* operator->() const { return &value_; }

 private:
  friend Writer;

  Value& GetMutable() { return value_; }

  Value value_{};
};

}  // namespace slotkv::replication
