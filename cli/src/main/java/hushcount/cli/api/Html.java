package hushcount.cli.api;

/** For the pages that commands write. */
public final class Html {
    private Html() {}

    /** As an element's content. It is not fit for an attribute. */
    public static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
