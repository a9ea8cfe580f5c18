package hushcount.cli.kafka.registry;

import hushcount.formats.input.Wanted;
import java.io.IOException;

/** Rewrites the records of one schema as JSON, so that one parser maps and judges every format. For any thread. */
interface Transcoder {
    /** The payload starts at {@code from}, and fills the rest of the record. What is not wanted may be left out. */
    byte[] toJson(byte[] record, int from, Wanted wanted) throws IOException;
}
