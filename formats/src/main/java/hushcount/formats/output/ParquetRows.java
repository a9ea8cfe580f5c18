package hushcount.formats.output;

import hushcount.formats.Minutes;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Parquet, streamed in small row groups. (parquet-floor's own writer needs a file and buffers 128 MB.) */
final class ParquetRows implements RowWriter {
    private static final long ROW_GROUP_BYTES = 4 << 20;

    private final ParquetWriter<@Nullable Object[]> writer;

    ParquetRows(OutputStream out, List<Column> columns) throws IOException {
        // A row can hold megabytes of text. Parquet would weigh a group only every 100 to 10,000 rows, and keep each
        // group's least and greatest text until the file ends.
        Builder builder = new Builder(out, columns)
                .withRowGroupSize(ROW_GROUP_BYTES)
                .withMinRowCountForPageSizeCheck(1)
                .withMaxRowCountForPageSizeCheck(1);
        columns.forEach(column -> builder.withStatisticsEnabled(column.name(), column.type() != Column.Type.TEXT));
        writer = builder.build();
    }

    @Override
    public void write(@Nullable Object[] cells) throws IOException {
        writer.write(cells);
    }

    @Override
    public void finish() throws IOException {
        writer.close();
    }

    private static Type parquetType(Column column) {
        Types.PrimitiveBuilder<? extends Type> type = switch (column.type()) {
            case TEXT -> Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
            case INTEGER -> Types.optional(PrimitiveTypeName.INT64);
            case REAL -> Types.optional(PrimitiveTypeName.DOUBLE);
            case FLAG -> Types.optional(PrimitiveTypeName.BOOLEAN);
            case MINUTE ->
                Types.optional(PrimitiveTypeName.INT64)
                        .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS));
        };
        return type.named(column.name());
    }

    private static final class Builder extends ParquetWriter.Builder<@Nullable Object[], Builder> {
        private final List<Column> columns;

        Builder(OutputStream out, List<Column> columns) {
            super(new Sink(out));
            this.columns = columns;
        }

        @Override
        protected Builder self() {
            return this;
        }

        @Override
        @SuppressWarnings("deprecation") // Deprecated, yet abstract.
        protected WriteSupport<@Nullable Object[]> getWriteSupport(Configuration unused) {
            return new Cells(columns);
        }
    }

    private static final class Cells extends WriteSupport<@Nullable Object[]> {
        private final List<Column> columns;
        private @Nullable RecordConsumer consumer;

        Cells(List<Column> columns) {
            this.columns = columns;
        }

        @Override
        @SuppressWarnings("deprecation") // Deprecated, yet abstract.
        public WriteContext init(Configuration unused) {
            return new WriteContext(
                    new MessageType(
                            "rows",
                            columns.stream().map(ParquetRows::parquetType).toList()),
                    Map.of());
        }

        @Override
        public void prepareForWrite(RecordConsumer next) {
            consumer = next;
        }

        @Override
        public void write(@Nullable Object[] cells) {
            RecordConsumer row = Objects.requireNonNull(consumer);
            row.startMessage();
            for (int i = 0; i < cells.length; i++) {
                Object cell = cells[i];
                if (cell != null) {
                    Column column = columns.get(i);
                    row.startField(column.name(), i);
                    switch (column.type()) {
                        case TEXT -> row.addBinary(Binary.fromString((String) cell));
                        case INTEGER -> row.addLong((Long) cell);
                        case REAL -> row.addDouble((Double) cell);
                        case FLAG -> row.addBoolean((Boolean) cell);
                        case MINUTE -> row.addLong(Minutes.startMillis((Integer) cell));
                    }
                    row.endField(column.name(), i);
                }
            }
            row.endMessage();
        }
    }

    private static final class Sink extends PositionOutputStream implements OutputFile {
        private final OutputStream out;
        private long position;

        Sink(OutputStream out) {
            this.out = out;
        }

        @Override
        public void write(int value) throws IOException {
            out.write(value);
            position++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            position += length;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public PositionOutputStream create(long blockSizeHint) {
            return this;
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return this;
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
