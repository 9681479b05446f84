package io.tablelog.verification;

/** What happens to one request. */
enum Delivery {
  NORMAL,
  LOST_REQUEST,
  /** The request takes effect, and the caller gets an error. */
  LOST_RESPONSE,
  /** The request takes effect twice, and the caller gets the second response. */
  DUPLICATED,
  /** The request takes effect, and its response is seconds old when it arrives. */
  SLOW_RESPONSE,
  /** The caller gets an error, and the request takes effect later. */
  HELD
}
