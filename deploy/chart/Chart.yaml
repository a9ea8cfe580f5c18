apiVersion: v2
name: hushcount
description: Differentially private running counts over a live event stream
version: 6.0.0
appVersion: 6.0.0
