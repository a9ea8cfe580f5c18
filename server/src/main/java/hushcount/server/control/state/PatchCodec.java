package hushcount.server.control.state;

import hushcount.formats.Json;
import hushcount.server.view.Digests;
import hushcount.server.view.Publication;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * A {@link ViewPatch} on its way to the nodes: deflated JSON, in which a publication is only its minute, and then the publications' digests in the
 * same order. Digests are nearly all of an old cluster's view. They are random, so spelling them out and deflating them would take seconds and save nothing.
 */
final class PatchCodec {
    private static final String DIGESTS = "digests";
    private static final JsonMapper MAPPER = Json.MAPPER
            .rebuild()
            .addModule(new SimpleModule()
                    .addSerializer(Publication.class, new PublicationWriter())
                    .addDeserializer(Publication.class, new PublicationReader()))
            .build();

    private PatchCodec() {}

    static byte[] pack(ViewPatch patch) {
        ByteWriter digests = new ByteWriter();
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        try (DeflaterOutputStream out = new DeflaterOutputStream(json)) {
            MAPPER.writer().withAttribute(DIGESTS, digests).writeValue(out, patch);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ByteWriter(Long.BYTES + json.size() + digests.size())
                .writeBytes(json.toByteArray())
                .writeRaw(digests.array(), 0, digests.size())
                .toByteArray();
    }

    static ViewPatch unpack(byte[] packed) {
        ByteReader parts = new ByteReader(packed);
        try (InflaterInputStream json = new InflaterInputStream(new ByteArrayInputStream(parts.readBytes()))) {
            return MAPPER.readerFor(ViewPatch.class)
                    .withAttribute(DIGESTS, parts)
                    .readValue(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class PublicationWriter extends ValueSerializer<Publication> {
        @Override
        public void serialize(Publication publication, JsonGenerator json, SerializationContext context) {
            json.writeNumber(publication.minute());
            ((ByteWriter) context.getAttribute(DIGESTS))
                    .writeBytes(Digests.copyOf(publication.digests()).toBytes());
        }
    }

    private static final class PublicationReader extends ValueDeserializer<Publication> {
        @Override
        public Publication deserialize(JsonParser json, DeserializationContext context) {
            return new Publication(
                    json.getIntValue(), Digests.fromBytes(((ByteReader) context.getAttribute(DIGESTS)).readBytes()));
        }
    }
}
