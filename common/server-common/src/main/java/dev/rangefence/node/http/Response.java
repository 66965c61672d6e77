package dev.rangefence.node.http;

/** What a page answers. The body goes out as UTF-8. */
public record Response(int status, String contentType, String body) {
  public static Response text(int status, String body) {
    return new Response(status, "text/plain; charset=utf-8", body);
  }
}
