package hushcount.cli.send;

import java.io.IOException;

/** Where {@code send} gets its records. */
interface Source {
    void sendTo(Destination destination) throws IOException;

    /** Called from another thread at Ctrl-C. Returns soon, once there is nothing more to save. */
    default void stop() {}
}
