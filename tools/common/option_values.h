// Parsers for the values of flags and configuration keys. Each throws an error that quotes `text`
// and states the expected form.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace slotkv::tools {

inline constexpr int kMaxCoreCount = 256;

// Parses a decimal integer from `minimum` to `maximum`.
uint64_t ParseInteger(const std::string& text, uint64_t minimum, uint64_t maximum);

// Checks a name, which may appear in etcd's keys, in logs and in replies.
std::string ParseName(const std::string& text);

// Parses a positive number of bytes with an optional unit, such as "512MiB", "1.5 TB" or "4096".
uint64_t ParseSize(const std::string& text);

// Parses a duration with units, such as "250ms" or "1h30m", of at least `minimum`.
Duration ParseDuration(const std::string& text, Duration minimum);

struct NumberRange {
  uint32_t first = 0;
  uint32_t last = 0;
};

// Splits a list such as "0-3,8". Unlike the parsers, it returns nothing if `text` is malformed.
std::optional<std::vector<NumberRange>> SplitRangeList(const std::string& text);

// Parses a list such as "0-3,8". Each processor must be one of GetAvailableCpus(), and listed once.
std::vector<int> ParseCpuList(const std::string& text);

// Returns the processors on which this process may run, in ascending order.
std::vector<int> GetAvailableCpus();
// Confines the calling thread, and what it starts from now on, to `cpus`, unless that is empty.
void SetAvailableCpus(const std::vector<int>& cpus);
// Removes `cpus` from the available ones, unless none would remain.
void AvoidCpus(const std::vector<int>& cpus);

}  // namespace slotkv::tools
