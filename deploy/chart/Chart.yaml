apiVersion: v2
name: hushcount
description: Differentially private running counts over a live event stream
version: 4.0.0
appVersion: 4.0.0
