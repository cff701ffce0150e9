# The C# client

## Problem

Unity and Godot games are written in C#, and had only the C header. Each studio would have declared some 40 functions by hand,
and nothing compiled the client for Windows, macOS, Android or iOS.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Raw declarations | `csbindgen` generates them from the Rust source, in a test like the header's. It also emits the `__Internal` switch for iOS. | Handwritten ones with a layout test, which cannot check argument types. |
| Byte results | Copied into a managed buffer that is reused: at most 1 KiB of inputs for a request. | Spans of native memory: safe C# would read freed memory after the next poll or `Dispose`. An array for each result allocates. |
| The handle | A raw pointer, a finalizer, and `GC.KeepAlive` after each use. | `SafeHandle`, which the generated signatures do not take. |
| Unity's format | Sources and an assembly definition, so that Unity evaluates `UNITY_IOS`. | One compiled assembly, which has one library name for all platforms. |
| Tests | A console program. | A test framework: none comes with the SDK, and the same assembly must run on Mono without a JIT. |

No engine was available. Mono's `--full-aot` mode with `__Internal` imports is the nearest substitute for an iOS player. It
shows that no code is generated at run time, but it is not IL2CPP. The `.meta` files have never been imported by Unity.

## Measured

Real processes on a busy shared machine, on .NET 8 and Mono 6.12:

- 0 managed bytes in 10,000 synctest frames of 16 seats with 64 bytes each, at a rollback depth of 7.
- 0 managed bytes in 350 live frames with commands, snapshots and a failover, apart from the new leader's address.
- Four players and the replay ended with one hash. One player used its own transport, one relaunched from a checkpoint and one
  from a snapshot.
- `.ci/csharp` takes about 40 s once Rust is built, and `.ci/native-targets` about 50 s from nothing. Neither was timed on 2 cores.

## What failed

- **The client did not compile for iOS.** `nix` 0.30.1 uses `SYSPROTO_CONTROL` and `UTUN_OPT_IFNAME`, which `libc` 0.2.192
  defines only for macOS. `nix` 0.31.4 compiles. The suspect had been `aegis`, which compiled everywhere, because it is pure Rust
  outside Linux. Its speed on phones is unmeasured.
- **The formatter's check could not fail.** `dotnet format --folder --include Example Tests package` accepted a planted double
  space. It now gets the whole directory.
- Mono aborted without a JIT until the dependencies of `System.dll` were compiled ahead of time too.
- A test expected its input in a synctest's first `AdvanceFrame`. That one has missed markers by design, so the test now reads the
  `ConfirmFrame`.

| Planted bug | Detected as |
|---|---|
| An array for each copied result | 57,280 bytes allocated in the live match |
| `GetSnapshot` returns zeros | `checksum_agreement` is `disagreed`, for the relaunched seat |
| A public field | Analyzer rule CA1051 |
| A wider field in a declaration | `committed_declarations_match_the_source` |
| No `Leave` method | `wrapper_calls_every_function_of_the_header` |
