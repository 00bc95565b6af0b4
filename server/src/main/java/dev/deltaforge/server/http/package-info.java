/** What every route relies on: the listener, who may ask, how much at once, and how "no" reads. */
package dev.deltaforge.server.http;
