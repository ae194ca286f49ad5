//! Execution of one slice's program, independent of the network and the state machine.

mod bitmap;
mod chain_slice;
mod change_window;
mod changed_keys;
mod component_slice;
mod datum;
mod declaration;
mod executor;
mod key_digests;
mod key_table;
mod linking;
mod output;
mod payload;
mod prefetched;
mod records;
mod serial_executor;
mod serial_message;
mod serial_replies;
mod short_request;
mod slice;
mod task;
mod template;
mod template_bindings;

pub(crate) use changed_keys::ChangedKeys;
pub use declaration::{UnorderedClasses, UnorderedDeclaration};
pub use executor::{DependencyMessage, ExecutionError, ExecutorInput, Progress, SliceExecutor};
pub use kiroa_protocol::SERIAL_SLICE;
pub(crate) use records::Records;
pub use serial_executor::SerialExecutor;
pub(crate) use short_request::{
    FULL_REQUEST_ROUND, MISSING_TEMPLATE_ROUND, SHORT_REQUEST_ROUND, TEMPLATE_REQUEST_ROUND,
    attach_template, detach_template, find_template_digest,
};
pub use slice::SliceContext;
pub use template::{ParsedTemplate, RequestTemplate};
