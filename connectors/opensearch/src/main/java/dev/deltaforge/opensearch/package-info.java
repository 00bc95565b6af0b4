/**
 * The sink for OpenSearch 2 or later, on its REST client.
 *
 * <p>An id that is empty or over 512 bytes becomes {@code sha256:} and its hash. Maps are stored
 * but not indexed. A key that is being added briefly has a document with only the field {@code
 * deltaforge_deleted}, which a {@code GET} by id shows and no search does. An index's ingest
 * pipelines must keep that field.
 */
package dev.deltaforge.opensearch;
