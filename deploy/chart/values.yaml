# docs/operate/kubernetes.md explains these values.

# Required: an image that was built from deploy/Dockerfile.
image: ""
# Required: a Secret with the keys `cluster-secret` and `api-key`.
secretName: ""

# Use a multiple of the number of zones.
replicas: 3
threads: 3
# The pod label that names its zone. Kubernetes 1.35 and later copy this one from the node. With "", all servers are in one zone.
zoneLabel: topology.kubernetes.io/zone

# Players must reach each server directly. With the host's network, a node runs at most one server.
hostNetwork: true
# The host at which players reach a server. It may use $(POD_IP), $(POD_NAME) and $(NODE_NAME).
advertiseHost: $(POD_IP)
# Thread N adds N to the first two.
ports: { players: 7700, peers: 7800, api: 7900 }

bootstrap:
  # HOST:PORT of any running server, for a player who returns after all of its room's servers have left.
  address: ""
  # A UDP load balancer for that address.
  service: { enabled: false, annotations: {} }

storage: { size: 50Gi, className: null }
# A tmpfs on the node that user 10001 can write. The disk marker in it must outlast the pod.
markerHostPath: /dev/shm
clusterDomain: cluster.local
# A drain never gives up by itself, and SIGKILL follows this time. Keep it above the length of a match.
terminationGracePeriodSeconds: 900

# A CPU limit would pause the event loops, so set none.
resources:
  requests: { cpu: 4, memory: 8Gi }
# Further variables, such as FRAMELOG_ARCHIVE_URL, in the form of a container's `env`.
env: []
serviceAccountName: ""
podAnnotations: {}
nodeSelector: {}
tolerations: []
