package dev.deltaforge.examples.webindex;

import java.util.Random;
import java.util.function.Supplier;

/** Makes URLs, texts and pages out of the pieces that extraction could get wrong. */
final class Fuzz {
  private static final String[] SCHEMES =
      "http:// https:// https:// https:// HTTP:// hTTps://".split(" ");
  private static final String[] HOSTS =
      "a.com www.a.com b.co.uk x.github.io co.uk 10.0.0.1 localhost a.com. - . A.com İ.com [::1] u:p@a.com a.com:80 a.com:443 a.com:080 a.com: a.com:99999999999"
          .split(" ");
  private static final String[] TAME = "/ / / a a b1 c.html ../ ./ ?q=1 # #top %2e _ :".split(" ");
  private static final String[] WILD =
      ("/|//|.|..|/.|/..|?|#|:|@|\\|;|[|]|~| |\t|\n|\r|\0|\u001f|\u007f|\u0085|\u00a0|\u2028|é|ſ|\u212a|Σ|٣|80|"
              + "\ud800|\udc00|𐐀|&#xD800;|&#xD801;|&amp;|http:|https:|http://|httpſ://|url:|mailto:|javascript:|tel:|whatsapp:|file:|jar:|ftp://")
          .split("\\|");
  private static final String[] LETTERS =
      "a|B|z|Z|0|9| | |@|[|`|{|/|:|-|\u0010|é|É|İ|ı|Σ|ß|\u212a|語|٣|𐐀|😀|\ud801|\udc00|\u0301|\u00ad|\u200b|\u00a0|abcdefghijKLMNOPQRS"
          .split("\\|");
  private static final String[] TAGS =
      "<p> </p> <b> </b> <div> </div> </a> <br> <table> <td> </table> <svg> </svg> <pre> <template> </template> <a> <!--x--> <select> <script>x</script>"
          .split(" ");
  private static final String[] RELS =
      "nofollow|NoFollow|ugc\tnofollow|nofollow\fme|nofollower|no follow|x\u00a0nofollow|nofollow\u000b|"
          .split("\\|", -1);

  private final Random random;

  Fuzz(long seed) {
    random = new Random(seed);
  }

  String absoluteUrl() {
    String host =
        random.nextInt(20) == 0
            ? some(3, () -> pick(WILD))
            : random.nextBoolean() ? pick(HOSTS) : "a.com";
    return pick(SCHEMES) + host + (random.nextInt(8) == 0 ? "" : "/") + path();
  }

  String href() {
    return switch (random.nextInt(12)) {
      case 0 -> pick(WILD) + absoluteUrl();
      case 1, 2, 3, 4 -> absoluteUrl();
      default -> path();
    };
  }

  String text() {
    return some(random.nextInt(50) == 0 ? 2000 : 12, () -> pick(LETTERS));
  }

  String html() {
    return some(
        30,
        () ->
            switch (random.nextInt(30)) {
              case 0 -> "<base href='" + href() + "'>";
              case 1, 2 -> "<A HREF='" + href() + "' rel='" + pick(RELS) + "'>";
              case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12 -> "<a href='" + href() + "'>" + text();
              case 13, 14, 15, 16 -> text();
              default -> pick(TAGS);
            });
  }

  private String path() {
    return some(7, () -> pick(random.nextInt(10) == 0 ? WILD : TAME));
  }

  private String some(int bound, Supplier<String> piece) {
    StringBuilder pieces = new StringBuilder();
    for (int left = random.nextInt(bound); left > 0; left--) {
      pieces.append(piece.get());
    }
    return pieces.toString();
  }

  private String pick(String[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
