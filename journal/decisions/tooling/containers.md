# Containers

## Problem

There was no image or manifest. With io_uring blocked, as container runtimes do by default, `--check-config` passed and the start then failed.
`--node` refused a pod name.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Image | A second build from source; or the Debian package | The package, which already lists its libraries and is tested. |
| Addresses | Each pod's DNS name; or its IP address | The address. A cached DNS record would delay each restart, and registration already handles a changed address. The test gives each restarted pod the address that another has just released. |
| Profile | A runtime's default plus three calls; or a list of our own | Our own, from `strace -f` of the server and the tools during about 40 integration tests, and from the programs' imported libc functions. It adds their arm64 equivalents, and what runc and a shell need. |
| Denied calls | `EPERM`, `ENOSYS`, or a kill | `ENOSYS`, so that a later glibc or runtime falls back to an older call. The test kills instead, because a program can ignore an error. |
| The check | Only `io_uring_setup`; or all three calls | All three. With only one of the other two blocked, the node would abort at an assertion. |

## What ran

- `test_container.py`: the manifest's arguments and probes, as four processes under the profile.
- Once: Buildah 1.28 built the image on a base from `mmdebstrap`. Under runc 1.1.5, as process 1 with user 700, no capabilities and a read-only root,
  the node rejoined a TLS cluster, reloaded on SIGHUP and exited with 0 on SIGTERM. `unshare -U` was denied. `ls -l` printed an error, so the profile gained `getxattr`.
- Once: the manifest's field names and types were checked against the models of the Kubernetes Python client 22.6.

crun 1.8 refused the machine's hybrid cgroups. Kubernetes and arm64 were not available.
