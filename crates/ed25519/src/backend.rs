//! Selection of the instruction set at run time.

use std::{fmt, str::FromStr, sync::RwLock};

#[cfg(target_arch = "x86_64")]
use crate::simd::{Avx2Field, Avx512Field, IfmaField, SimdKernel};
use crate::{kernel::Kernel, portable::PortableKernel};

/// An implementation of the curve arithmetic that this CPU supports. All give the same results.
#[derive(Clone, Copy)]
pub struct Backend {
    name: &'static str,
    kernel: &'static dyn Kernel,
}

/// The name of a backend that does not exist, or that this CPU does not support.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected one of {supported:?} on this CPU, found {0:?}",
    supported = Backend::list_supported()
)]
pub struct UnsupportedBackend(String);

static SELECTED_BACKEND: RwLock<Option<Backend>> = RwLock::new(None);

/// Appends the kernel on `$field` to `$backends` if the CPU has each `$feature`.
#[cfg(target_arch = "x86_64")]
macro_rules! push_if_supported {
    ($backends:ident, $name:literal, $field:ty, $($feature:tt),+) => {
        if $(is_x86_feature_detected!($feature))&&+ {
            // SAFETY: the CPU has the features that `call_with_features` of `$field` enables.
            let kernel = &const { unsafe { SimdKernel::<$field>::new() } };
            $backends.push(Backend { name: $name, kernel });
        }
    };
}

impl Backend {
    /// The backend that runs on every CPU.
    pub const PORTABLE: Self = Self {
        name: "portable",
        kernel: &PortableKernel,
    };

    /// Returns the backends of this CPU, fastest first.
    pub fn list_supported() -> Vec<Self> {
        let mut backends = Vec::with_capacity(4);
        #[cfg(target_arch = "x86_64")]
        {
            push_if_supported!(backends, "avx512-ifma", IfmaField, "avx512ifma", "avx512dq");
            push_if_supported!(backends, "avx512", Avx512Field, "avx512f");
            push_if_supported!(backends, "avx2", Avx2Field, "avx2", "fma");
        }
        backends.push(Self::PORTABLE);
        backends
    }

    /// Returns the fastest backend of this CPU.
    pub fn detect() -> Self {
        Self::list_supported()[0]
    }

    /// Returns the backend of this crate's free functions: the last one passed to
    /// [`set_selected`](Self::set_selected), or else the fastest.
    pub fn get_selected() -> Self {
        let selected = SELECTED_BACKEND.read().ok().and_then(|backend| *backend);
        selected.unwrap_or_else(Self::detect)
    }

    /// Sets the backend of this crate's free functions for the whole process.
    pub fn set_selected(backend: Self) {
        if let Ok(mut selected) = SELECTED_BACKEND.write() {
            *selected = Some(backend);
        }
    }

    /// Returns `avx512-ifma`, `avx512`, `avx2` or `portable`.
    pub fn as_str(self) -> &'static str {
        self.name
    }

    pub(crate) fn get_kernel(self) -> &'static dyn Kernel {
        self.kernel
    }
}

impl FromStr for Backend {
    type Err = UnsupportedBackend;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut backends = Self::list_supported().into_iter();
        backends
            .find(|backend| backend.name == name)
            .ok_or_else(|| UnsupportedBackend(name.to_owned()))
    }
}

impl fmt::Debug for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

impl PartialEq for Backend {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Backend {}
