apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "framelog.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.replicas }}
  serviceName: {{ .Release.Name }}-peers
  # No server is ready without two others, so the default would wait for the first one forever. Updates still go one by one.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "framelog.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "framelog.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      hostNetwork: {{ .Values.hostNetwork }}
      dnsPolicy: ClusterFirstWithHostNet
      # Their variables would start with FRAMELOG_, like the server's options.
      enableServiceLinks: false
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: {{ .Values.terminationGracePeriodSeconds }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      {{- with .Values.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ . | quote }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "framelog.labels" $ | nindent 14 }}
      {{- end }}
      containers:
        - name: server
          image: {{ .Values.image | quote }}
          command: [framelog, serve]
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            # A pod that has lost its volume keeps its id, which tells the cluster that the old disk is gone.
            - name: FRAMELOG_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            {{- with .Values.zoneLabel }}
            - { name: FRAMELOG_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['{{ . }}']" } } }
            {{- end }}
            - { name: FRAMELOG_THREADS, value: "{{ .Values.threads }}" }
            - { name: FRAMELOG_LISTEN, value: "0.0.0.0:{{ .Values.ports.players }}" }
            - { name: FRAMELOG_ADVERTISE, value: {{ printf "%s:%v" .Values.advertiseHost .Values.ports.players | quote }} }
            - { name: FRAMELOG_PEER_LISTEN, value: "$(POD_IP):{{ .Values.ports.peers }}" }
            - { name: FRAMELOG_API_LISTEN, value: "$(POD_IP):{{ .Values.ports.api }}" }
            - { name: FRAMELOG_SEEDS, value: {{ include "framelog.seeds" . | quote }} }
            {{- with .Values.bootstrap.address }}
            - { name: FRAMELOG_BOOTSTRAP_ADDRESS, value: {{ quote . }} }
            {{- end }}
            - { name: FRAMELOG_DATA_DIRECTORY, value: /var/lib/framelog }
            - { name: FRAMELOG_MARKER_DIRECTORY, value: /run/framelog-markers }
            - { name: FRAMELOG_CLUSTER_SECRET_FILE, value: /etc/framelog/cluster-secret }
            - { name: FRAMELOG_API_KEY_FILE, value: /etc/framelog/api-key }
            - { name: FRAMELOG_API_URL, value: "http://$(POD_IP):{{ .Values.ports.api }}" }
            - { name: FRAMELOG_LOG_FORMAT, value: json }
            {{- with .Values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - { name: players, containerPort: {{ .Values.ports.players }}, protocol: UDP }
            - { name: peers, containerPort: {{ .Values.ports.peers }}, protocol: UDP }
            - { name: api, containerPort: {{ .Values.ports.api }} }
          # /healthz also succeeds during a long start and during a drain.
          livenessProbe: { httpGet: { path: /healthz, port: api }, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /readyz, port: api }, periodSeconds: 2, timeoutSeconds: 5 }
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/framelog }
            - { name: markers, mountPath: /run/framelog-markers }
            - { name: secrets, mountPath: /etc/framelog, readOnly: true }
      volumes:
        - { name: markers, hostPath: { path: {{ .Values.markerHostPath | quote }}, type: Directory } }
        - { name: secrets, secret: { secretName: {{ .Values.secretName | quote }}, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- if kindIs "string" .Values.storage.className }}
        storageClassName: {{ .Values.storage.className | quote }}
        {{- end }}
        resources: { requests: { storage: {{ .Values.storage.size | quote }} } }
