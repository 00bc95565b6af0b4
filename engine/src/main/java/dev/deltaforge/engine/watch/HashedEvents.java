package dev.deltaforge.engine.watch;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLEventReader;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.events.XMLEvent;
import javax.xml.stream.util.EventReaderDelegate;
import javax.xml.stream.util.StreamReaderDelegate;
import javax.xml.transform.stax.StAXSource;

/** Hashes the elements and texts of a StAX source as they are read. */
final class HashedEvents {
  private HashedEvents() {}

  static StAXSource of(StAXSource source, HashStream64 hash) {
    try {
      return source.getXMLStreamReader() != null
          ? new StAXSource(hashed(source.getXMLStreamReader(), hash))
          : new StAXSource(hashed(source.getXMLEventReader(), hash));
    } catch (XMLStreamException | IllegalStateException notAtAnElement) {
      // The compiler will say so.
      return source;
    }
  }

  private static XMLStreamReader hashed(XMLStreamReader reader, HashStream64 hash) {
    add(reader, hash);
    return new StreamReaderDelegate(reader) {
      @Override
      public int next() throws XMLStreamException {
        int type = super.next();
        add(reader, hash);
        return type;
      }
    };
  }

  private static XMLEventReader hashed(XMLEventReader reader, HashStream64 hash) {
    return new EventReaderDelegate(reader) {
      @Override
      public XMLEvent nextEvent() throws XMLStreamException {
        XMLEvent event = super.nextEvent();
        add(event, hash);
        return event;
      }
    };
  }

  private static void add(XMLStreamReader at, HashStream64 hash) {
    if (at.isStartElement()) {
      List<String> parts = new ArrayList<>();
      for (int i = 0; i < at.getAttributeCount(); i++) {
        parts.add(at.getAttributeName(i) + "=" + at.getAttributeValue(i));
      }
      for (int i = 0; i < at.getNamespaceCount(); i++) {
        parts.add(at.getNamespacePrefix(i) + " " + at.getNamespaceURI(i));
      }
      addElement(at.getName().toString(), parts, hash);
    } else if (at.isEndElement()) {
      hash.putInt(at.getEventType());
    } else if (at.isCharacters() || at.getEventType() == XMLEvent.CDATA) {
      addText(at.getText(), hash);
    }
  }

  private static void add(XMLEvent event, HashStream64 hash) {
    if (event.isStartElement()) {
      List<String> parts = new ArrayList<>();
      var element = event.asStartElement();
      element.getAttributes().forEachRemaining(it -> parts.add(it.getName() + "=" + it.getValue()));
      element
          .getNamespaces()
          .forEachRemaining(it -> parts.add(it.getPrefix() + " " + it.getNamespaceURI()));
      addElement(element.getName().toString(), parts, hash);
    } else if (event.isEndElement()) {
      hash.putInt(event.getEventType());
    } else if (event.isCharacters() || event.getEventType() == XMLEvent.CDATA) {
      addText(event.asCharacters().getData(), hash);
    }
  }

  /** A parser may cut a text wherever its input has paused, so no length is added. */
  private static void addText(String text, HashStream64 hash) {
    text.chars().forEach(it -> hash.putChar((char) it));
  }

  private static void addElement(String name, List<String> parts, HashStream64 hash) {
    hash.putString(name);
    parts.stream().sorted().forEach(hash::putString);
  }
}
