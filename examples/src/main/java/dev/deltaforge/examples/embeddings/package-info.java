/** A job with a costly map, and a small HTTP service that stands in for the model that it calls. */
package dev.deltaforge.examples.embeddings;
