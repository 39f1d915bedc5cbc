# The command line misread empty arguments, and those that start with -h

**Found by** an independent model tester of the clients. The fix found the empty numbers.

**How it showed.**

| Command | Result |
|---|---|
| `put lock --if-equal= owner` | Compared with `owner`, and stored standard input |
| `put token -hQ3x`, `put token -h` | Printed the help, stored nothing and exited with 0 |
| `put token --` | Stored standard input |
| `local stop-node --node ""` | Stopped node 0 |
| `slotkv-server --password-file= --tls=off` | Took the second flag for the file |

**Cause.** CLI11 2.1 gives `--option=` the next argument, splits `-hTEXT` into `-h -TEXT`, and converts empty text to zero.

**Fix.** `ParseArguments()` turns `--option=` into an empty value, and refuses `-hTEXT` and a final `--`. It follows the subcommands and knows which options take a value, so `--if-equal -hQ3x` works.
`slotkv` refuses every empty argument but a key, a value and `--if-equal`. Help beside a positional argument goes to standard error, with status 1.

`get -h` still prints the help: a key that may start with a dash needs `--`.

**Cost.** A script that passed an empty variable to mean an absent option now fails.

**Tests.** `test_command_arguments.py`.
