apiVersion: v2
name: hushcount
description: Differentially private running counts over a live event stream
version: 7.0.0
appVersion: 7.0.0
