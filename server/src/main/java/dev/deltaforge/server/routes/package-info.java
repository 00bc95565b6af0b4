/**
 * The HTTP API, a class for each kind of thing that it serves. {@code openapi.json} describes it.
 */
package dev.deltaforge.server.routes;
