"""Usage: run_with_seccomp.py PROFILE_JSON COMMAND...

Replaces this process with COMMAND, under a seccomp profile in the format of container runtimes.
"""

import json
import os
import sys

import seccomp


def parse_action(name, error_number):
    action = getattr(seccomp, name.removeprefix("SCMP_ACT_"))
    return action(error_number) if action is seccomp.ERRNO else action


def parse_condition(condition):
    operator = getattr(seccomp, condition["op"].removeprefix("SCMP_CMP_"))
    return seccomp.Arg(condition["index"], operator, condition["value"],
                       condition.get("valueTwo", 0))


def load_profile(profile):
    call_filter = seccomp.SyscallFilter(
        parse_action(profile["defaultAction"], profile.get("defaultErrnoRet")))
    for rule in profile["syscalls"]:
        for name in rule["names"]:
            call_filter.add_rule(parse_action(rule["action"], rule.get("errnoRet")), name,
                                 *map(parse_condition, rule.get("args", [])))
    call_filter.load()


if __name__ == "__main__":
    load_profile(json.loads(sys.argv[1]))
    os.execvp(sys.argv[2], sys.argv[2:])
