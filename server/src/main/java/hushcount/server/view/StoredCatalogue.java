package hushcount.server.view;

import java.time.Instant;

/**
 * The operator's catalogue. Removing it stores an empty one, so that no backup brings it back.
 *
 * @param file the id of a shared file
 * @param stored rises with each change
 */
public record StoredCatalogue(String file, Instant stored) {}
