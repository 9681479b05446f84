/* The protocol of docs/format/protocol.md. Run it with testing/model/check. */
#include "state.pml"
#include "commit.pml"
#include "actors.pml"
