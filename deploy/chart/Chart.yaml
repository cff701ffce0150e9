apiVersion: v2
name: framelog
description: A room service for rollback games
type: application
version: 0.3.0
kubeVersion: ">=1.28.0-0"
