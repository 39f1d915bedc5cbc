// History files. Each line is a JSON object that describes one operation on one key:
//
//   {"key": "k1", "type": "put", "value": "a", "start": 10, "end": 25, "outcome": "ok"}
//   {"key": "k1", "type": "get", "value": null, "start": 12, "end": 20, "outcome": "ok"}
//   {"key": "k1", "type": "delete", "existed": true, "start": 30, "end": 41, "outcome": "ok"}
//
//   key      A string. Every key is initially absent.
//   type     "get", "put", "delete", or "expire", which changes only the key's expiry time.
//   outcome  "ok"; "failed": it never takes effect; or "unknown": it takes effect at most once, at
//            any time after `start`. A get that is not "ok" is ignored.
//   start    An integer, read before the request was sent. All files must use one clock.
//   end      An integer, read after the reply arrived. Required only for "ok".
//   value    A string or an integer. For a put: what it wrote, unique among the puts of the key.
//            For an "ok" get: what it returned, or null if the key was absent.
//   existed  Optional, for an "ok" delete: whether it reported that the key existed.
//   options  Optional, for a write: an object with any of these fields.
//     condition     "absent", "present", "equal" or "expiring": what the write requires of the key.
//     expected      For "equal": the value.
//     expires       [earliest, latest]: the key may vanish from the first time on, and no operation
//                   that starts after the second finds it.
//     keeps_expiry  true: the put keeps the expiry time. Without either, a write removes it.
//     passed        For "ok": whether the reply said that the condition held.
//     previous      For "ok": the value that the write returned, or null if the key was absent.
//
// Lines may be in any order. Empty lines and other fields are ignored.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <istream>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "tools/checker/linearizability.h"

namespace slotkv::checker {

struct LineLocation {
  uint32_t file_index = 0;
  uint64_t line_number = 0;  // The first line is 1.
};

struct KeyHistory {
  std::vector<Operation> operations;
  std::vector<LineLocation> locations;                   // By operation.
  absl::flat_hash_map<std::string, uint64_t> value_ids;  // By the value's JSON text.
};

using HistoriesByKey = std::map<std::string, KeyHistory>;

// Adds the operations of one file to `histories`. An error names the first invalid line.
absl::Status ReadHistoryFile(std::istream& input, uint32_t file_index, HistoriesByKey& histories);

// Returns operation `index` as a JSON object in the format above, without its key.
std::string FormatOperation(const KeyHistory& history, size_t index);

// Returns the field `options` of an operation. `format_value` returns the value with an ID.
nlohmann::ordered_json FormatOptions(
    const Options& options, Outcome outcome,
    absl::FunctionRef<nlohmann::ordered_json(uint64_t)> format_value);

}  // namespace slotkv::checker
