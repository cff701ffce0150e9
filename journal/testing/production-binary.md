# A binary without test tools

The container's binary held the simulator, the load generator and a hidden server with fault injection. These are now the
CLI's default feature `lab`, and the container builds without it. A second binary would also have separated them, but it
would have renamed documented commands such as `framelog demo`.

The arena's game rules stay in both builds: `replay inspect --arena` uses them, and they inject no fault.

Cargo unifies features across a workspace build, so `cargo test --workspace` never compiles the container's
configuration. `.ci/production-binary` builds it alone, and checks its dependency tree and its list of commands.
