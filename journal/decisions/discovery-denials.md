# Listed servers that deny a client

Discovery treated a denied first ping like an absent server, and never checked a server again. Neither behaviour was released.

- A client with a revoked token found no server and committed directly, as did a read-only token while all servers were down.
  A client with a token now routes to the listed servers even if none accepts its ping. TLS still decides which of them receives the token.
- A client with a token, but neither a CA file nor configured servers, ignored the list and committed directly. It is now denied while a server is listed.
- A client with a token ignored a failed read of the list, and committed directly for up to 30 s. It now retries an outage, and any other failure except a denied storage role fails the request.
  While it has no server, a request also waits for a read that is at most 30 s old, because an idle client reads nothing.
- After a server of another warehouse had bound a listed address, a running client kept that address and its requests were denied, even after
  `tablelog servers --remove`. A denial now causes a read of the list and a ping, and a denied ping removes the server.

Removing every denying server was rejected: a client whose token is revoked would end up with no server, and commit directly.

**Test:** `MembershipTest`.
