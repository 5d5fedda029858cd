//! A loaded PKCS#11 library. Its state belongs to the process, so all keys in it share one [`Module`].

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error as TokenError, RvError};
use cryptoki::object::ObjectHandle;
use cryptoki::session::Session;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

/// The least time between two initializations, and the longest wait of one for the running calls.
const INITIALIZATION_INTERVAL: Duration = Duration::from_secs(1);

/// No library is ever unloaded.
static MODULES: Mutex<BTreeMap<PathBuf, Arc<Module>>> = Mutex::new(BTreeMap::new());

/// Each call into the library holds the read lock, because `C_Finalize` must run alone.
pub(crate) struct Module(RwLock<ModuleState>);

pub(crate) struct ModuleState {
    pub library: Pkcs11,
    /// By the id of their pool. They are closed before an initialization, which reuses their handles.
    pub idle_sessions: Mutex<BTreeMap<u64, Vec<KeySession>>>,
    /// False if other code of this process has initialized the library, and may hold sessions.
    is_owned: bool,
    reinitialized_at: Option<Instant>,
}

pub(crate) struct KeySession {
    pub session: Session,
    pub key: ObjectHandle,
}

impl Module {
    pub fn load_library(path: &Path) -> Result<Arc<Self>> {
        // Two names of one file share the library's state.
        let canonical_path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let mut modules = MODULES.lock();
        if let Some(module) = modules.get(&canonical_path) {
            return Ok(module.clone());
        }
        let library = Pkcs11::new(path).with_context(|| format!("cannot load module {path:?}"))?;
        let is_owned = initialize_library(&library)?;
        let state = ModuleState {
            library,
            idle_sessions: Mutex::default(),
            is_owned,
            reinitialized_at: None,
        };
        Ok(modules.entry(canonical_path).or_insert(Arc::new(Self(state.into()))).clone())
    }

    pub fn lock_state(&self) -> RwLockReadGuard<'_, ModuleState> {
        self.0.read()
    }

    /// Makes the library search for its tokens again, as some do only in `C_Initialize`. It ends all
    /// sessions and logins. It does nothing within [`INITIALIZATION_INTERVAL`] of the last time.
    pub fn reinitialize_library(&self) -> Result<()> {
        let is_due = |state: &ModuleState| {
            state.is_owned
                && state.reinitialized_at.is_none_or(|it| it.elapsed() >= INITIALIZATION_INTERVAL)
        };
        if !is_due(&self.0.read()) {
            return Ok(());
        }
        let state = self.0.try_write_for(INITIALIZATION_INTERVAL);
        let Some(mut state) = state.filter(|state| is_due(state)) else { return Ok(()) };
        state.idle_sessions.get_mut().clear();
        // It fails if the last initialization did.
        let _ = state.library.clone().finalize();
        let result = initialize_library(&state.library);
        state.reinitialized_at = Some(Instant::now());
        result.map(drop)
    }
}

/// Returns false if `library` is already initialized.
fn initialize_library(library: &Pkcs11) -> Result<bool> {
    match library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Ok(()) => Ok(true),
        Err(TokenError::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(false),
        Err(error) => Err(name_error(error)),
    }
}

/// The library's own message is a paragraph of the standard.
pub(crate) fn name_error(error: TokenError) -> anyhow::Error {
    match error {
        TokenError::Pkcs11(code, function) => anyhow!("C_{function:?} failed with {code:?}"),
        error => error.into(),
    }
}
