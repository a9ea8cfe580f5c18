package hushcount.server.counter.file;

/** Takes the first bytes of an array, and keeps no hold on it. */
interface Sink {
    void write(byte[] bytes, int length);
}
