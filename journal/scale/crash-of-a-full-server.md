# The crash of a server with 500 rooms

**Question.** How long do 500 rooms with remote players stall when their server crashes, on a network that carries them?

**Why a borrowed machine.** The tunnels between machines are at their limit with that load, so it runs over loopback. Six such servers and their players need about 20 idle cores.

**Answer: 86 to 95 ms at p99.** [The manual](../../docs/internals/scale.md#the-crash-of-a-full-server) has those runs, the ones across the tunnels, and the plain UDP test. Two more ran on `8eb7e470`, once each, on real processes:

| 500 rooms on the target, twelve machines | Crash: p50, p99, any room | Pause: the same | Gates |
|---|---|---|---|
| Players on their server's machine, until the fault: `rehearsal.toml` with `--fault-target-rooms 500` | 185, 246, 277 ms | 182, 204, 287 ms | Held |
| Players on six other machines | 141, 268, 396 ms | 86, 205, 257 ms | **Missed:** a stall of 729 ms; 3% of inputs missed |

- **A colocated server can be full when it fails.** I had limited the targets to 75 rooms, expecting their players to flood the tunnel. The successors' frame groups prevent that on a healthy machine. [On a starved one](where-the-time-goes.md#the-full-size-again) they did not.
- **The same remote load gave 0.7 s on one set of machines and 4.3 s on another.** It is at the tunnels' limit, where the machines matter more than the build.
- **My first plain UDP test had the default socket buffers,** and put the limit at 60,000 datagrams a second. With 8 MiB the tunnel passes about 120,000, but the slowest 1% then take most of a second.
- Two UDP tests and a run with 200 rooms were void, because a machine began them late.
