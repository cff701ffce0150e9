# The Helm chart

**Problem.** A default StatefulSet starts its second pod when the first is ready, which takes three servers. Its headless Service also resolves only ready pods.

The chart sets `podManagementPolicy: Parallel` and `publishNotReadyAddresses`.

| Question | Options | Choice |
|---|---|---|
| Zones | One StatefulSet for each zone; an init container that reads the node; the pod's topology label | The label. Several StatefulSets update at the same time, and take down two replicas of a room. An init container needs a cluster role and a second image. The label needs Kubernetes 1.35 or a feature gate. |
| Ids | Drawn; or the pod's index | The index, so a pod with a new volume replaces its predecessor and leaves no lost server |
| The marker | `emptyDir`; or the node's `/dev/shm` | The node's. An `emptyDir` is lost with the pod, so each update would look like a power loss. |
| Players' traffic | A Service for each pod; or the host's network | The host's network, which adds no hop and no NAT entry for each player |

[The manual](../../docs/operate/kubernetes.md#the-test) says what the test covers. It needs root and a writable cgroup tree, so CI only lints and renders the chart.
