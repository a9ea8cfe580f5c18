package hushcount.env;

/** Takes the place of the class for Java 17. */
final class LightThreads {
    private LightThreads() {}

    static void start(Runnable task) {
        Thread.startVirtualThread(task);
    }
}
