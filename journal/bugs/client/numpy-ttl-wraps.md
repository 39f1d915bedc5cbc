# A NumPy time to live wrapped around

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

With NumPy 2, `ttl=np.int32(5184000)` (60 days) expired after 10.3 days, and `np.uint16(3600)` after 61 s.

## Cause

`seconds * 1000` was computed in the scalar's own dtype. NumPy 1 widened it; NumPy 2 does not. The tests ran only on
Debian's NumPy 1.

## Fix

NumPy scalars and arrays of no dimension become Python numbers first. The same search found `np.timedelta64`, whose unit
would be ignored; it is now a `TypeError`. `make test-clients` runs the tests of arrays with NumPy 2 from conda-forge.

## Cost

None at run time. CI installs one more environment.

## Test

`test_numpy_time_to_live_does_not_wrap` and `test_numpy_timedelta_is_not_taken_for_seconds`.
