# O2411: a Parquet writer's habit was misread

See [A2805](A2805.md).
