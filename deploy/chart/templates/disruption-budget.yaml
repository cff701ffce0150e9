apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "framelog.labels" . | nindent 4 }}
spec:
  # A server is ready only once it has its rooms and replays again, so each eviction waits for the previous one.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "framelog.labels" . | nindent 6 }}
