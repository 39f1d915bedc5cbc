# Precompiles the headers of libraries once for each set of compiler flags. The lint preset does
# not use them, and so detects a missing include.
set(common_headers <algorithm> <chrono> <deque> <functional> <map> <memory> <optional> <span>
    <string> <vector> <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
    <absl/container/inlined_vector.h> <absl/functional/any_invocable.h> <absl/status/statusor.h>
    <fmt/format.h>)
file(CONFIGURE OUTPUT empty.cc CONTENT "")
# Without this, ccache cannot reuse what Clang has precompiled.
add_compile_options("$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")

# slotkv_add_headers(NAME HEADER...) precompiles HEADER... after the common ones.
function(slotkv_add_headers name)
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/empty.cc)
  target_link_libraries(${name} PRIVATE fmt::fmt)
  target_precompile_headers(${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

slotkv_add_headers(slotkv_headers)
