/** Records to JSON and back. It needs only Jackson, so that the client can share it. */
package dev.deltaforge.store.json;
