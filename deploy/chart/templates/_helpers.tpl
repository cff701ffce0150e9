{{- define "framelog.labels" -}}
app.kubernetes.io/name: framelog
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The first three pods exist at every size, and they found the cluster. */}}
{{- define "framelog.seeds" -}}
{{- range $index := until 3 -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-{{ $index }}.{{ $.Release.Name }}-peers.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}:{{ $.Values.ports.peers }}
{{- end -}}
{{- end }}
