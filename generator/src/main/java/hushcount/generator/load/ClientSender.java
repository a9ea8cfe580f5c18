package hushcount.generator.load;

import hushcount.client.EventBuffer;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Model;
import hushcount.wire.Verdicts;
import java.util.concurrent.CompletableFuture;

/** Sends through the Java client. */
public final class ClientSender implements Sender {
    private final HushcountClient client;
    private final TextBatch batch;

    private record Field(int offset, int length) {
        static Field named(String name) {
            return switch (name) {
                case "event_id" -> new Field(EventText.ID_OFFSET, EventText.UUID_LENGTH);
                case "user" -> new Field(EventText.USER_OFFSET, EventText.UUID_LENGTH);
                case "track" -> new Field(EventText.TRACK_OFFSET, EventText.TRACK_LENGTH);
                case "region" -> new Field(EventText.REGION_OFFSET, EventText.REGION_LENGTH);
                case "type" -> new Field(EventText.TYPE_OFFSET, EventText.TYPE_LENGTH);
                default ->
                    throw new IllegalArgumentException("the cluster's key has the field '" + name
                            + "', but generated events have only track, region and type");
            };
        }
    }

    public ClientSender(HushcountClient client, Model model) {
        this.client = client;
        batch = new TextBatch(model);
    }

    @Override
    public void add(Event event) {
        batch.add(event);
    }

    @Override
    public CompletableFuture<Verdicts> send() throws InterruptedException {
        EventBuffer buffer = client.newBuffer(batch.size());
        Field[] fields = buffer.columns().stream().map(Field::named).toArray(Field[]::new);
        for (int event = 0; event < batch.size(); event++) {
            for (int column = 0; column < fields.length; column++) {
                buffer.set(column, batch.bytes(), batch.start(event) + fields[column].offset, fields[column].length);
            }
            buffer.add(batch.timeMillis(event));
        }
        batch.clear();
        return client.send(buffer);
    }
}
