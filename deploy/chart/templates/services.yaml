apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "framelog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # The servers must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {{- include "framelog.labels" . | nindent 4 }}
  ports:
    - { name: peers, port: {{ .Values.ports.peers }}, protocol: UDP }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "framelog.labels" . | nindent 4 }}
spec:
  selector: {{- include "framelog.labels" . | nindent 4 }}
  ports:
    - { name: api, port: {{ .Values.ports.api }} }
{{- if .Values.bootstrap.service.enabled }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-bootstrap
  labels: {{- include "framelog.labels" . | nindent 4 }}
  annotations: {{- toYaml .Values.bootstrap.service.annotations | nindent 4 }}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  selector: {{- include "framelog.labels" . | nindent 4 }}
  ports:
    - { name: players, port: {{ .Values.ports.players }}, protocol: UDP }
{{- end }}
