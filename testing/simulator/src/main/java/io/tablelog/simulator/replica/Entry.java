package io.tablelog.simulator.replica;

/**
 * The value that a replica has accepted for a key.
 *
 * @param header the small part of the value, which scans return
 * @param body the large part; empty in replies to requests that did not ask for it
 */
public record Entry(Key key, Ballot ballot, byte[] header, byte[] body) {
  /** The empty header or body. */
  public static final byte[] NO_BYTES = new byte[0];

  /** Returns an entry without a value. */
  public static Entry createEmpty(Key key, Ballot ballot) {
    return new Entry(key, ballot, NO_BYTES, NO_BYTES);
  }

  public Entry withBallot(Ballot newBallot) {
    return new Entry(key, newBallot, header, body);
  }

  boolean isChunk() {
    return body.length > 0 && key.isChunkKey();
  }

  public int getByteCount() {
    return key.getBytes().length + header.length + body.length;
  }
}
