# Profile-guided builds of the server

**Problem.** User space is 11.9 of the 21 µs that a room-frame costs on polled AF_XDP, against 2.5 in the [floor server](switched-rig.md). No single function has much of it.

**Decision.** `lab/build-with-pgo server` builds the production binary with one codegen unit and a profile, and the image uses it. `cargo install` stays a plain build.

## Gain

Real processes on a 32-core AMD EPYC VM, at commit ab2755e2's I/O and before the followers' frame buffers. Three servers of 700 rooms on polled AF_XDP, 3 s measured,
alternately, with the same load generator. The profile and the single codegen unit were measured together.

| Round | User µs, plain | With the profile | Total µs, plain | With the profile | p99 in ms, plain | With the profile |
|---|---|---|---|---|---|---|
| 1, with up to 3.4 cores stolen | 11.8 | 10.4 | 21.4 | 20.2 | 52 | 38 |
| 2, both overloaded | 10.1 | 10.0 | 17.5 | 18.6 | 250 | 195 |
| 3 | 11.3 | 8.8 | 20.9 | 17.1 | 42 | 7.9 |

The median user time falls by 12%, and by 22% in the only quiet round. Only that round's profiled run was valid: 700 rooms were too many for the plain build, and the
rig still had its first flow control. An overloaded server batches more, so it looks cheaper. An earlier trial on loopback gave 16%.

The cost is build time: 387 s against 97 s, for three builds and the training. CI does not make this build.

## Options for the training

| Option | Verdict |
|---|---|
| The simulator's seeds, as for sweeps | Needs the `lab` feature. Cargo hashes features into symbol names, so its profile would not reliably match the production binary. It runs no event loop or socket either. |
| A committed profile | Goes stale with each change, and belongs to one version of LLVM |
| The benchmark's traffic | Would tune the build to the measurement, and leave loss and late players cold |
| **The instrumented production binary, under `scenarios/mixed-networks.toml`** | Needs a third build for the players, but no privilege |

The training cannot run AF_XDP without privileges, and LLVM optimizes a function with a count of zero for size. `llvm-profdata merge --sparse` drops those
functions from the profile, so they are compiled as usual. That option's effect was not measured alone.

**Wrong guess:** that a second SIGTERM ends a drain. Only a second SIGINT does, and the servers took 21 s to exit and write their profiles.

`docker build` was not run, for lack of an engine. The script ran with Debian's `llvm-profdata-22`, not with rustup's.

At 72021a6b and 700 rooms on AF_XDP, user space took 8.0, 8.2 and 7.9 µs with the profile, and 9.4, 12.9 and 9.5 without ([all runs](switched-rig.md#three-rounds-beside-96f8036)). The host disturbed the second round.

## The image

Without an engine, the Dockerfile's steps were checked one by one. The script ran on a fresh copy of the source without `.git`, and the binary needs only glibc and `libgcc_s`.
`rustup component add llvm-tools` was not run. One fault showed: the slim base image has no CA certificates, and without any, a request over HTTPS failed with
"No CA certificates were loaded from the system". That concerns the object store, webhooks and the commands, so the image now copies them from the build stage.

[Training on the dense path](flat-profile.md#wrong-guesses) gained nothing.
