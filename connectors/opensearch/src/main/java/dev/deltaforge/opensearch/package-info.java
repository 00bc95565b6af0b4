/** The sink for OpenSearch 2 or later, on its REST client. */
package dev.deltaforge.opensearch;
