//! The studio's files: where each is, what it holds, and how they come to be there.
//!
//! ```text
//! software/site0..3/                  searched first, and never has the module
//! software/lib/pkg0007/mod0351.so     fifty to a package
//! textures/set3/tex0051.tx
//! assets/asset2/{latest -> v0004, v0000/model.usd, ...}
//! assets/show.cfg                     overwritten in place
//! shots/shot0005/{scene,cache,frames,logs}/
//! ```

use std::sync::Arc;

use anyhow::Result;

use crate::content::Content;
use crate::fs::{self, Driver, FileSystem};
use crate::populate::populate;

pub const SITES: u32 = 4;
pub const TEXTURES: u32 = 128;
pub const ASSETS: u32 = 8;
pub const SCENES: u32 = 16;
pub const CACHES: u32 = 8;
pub const LAYERS: u8 = 4;
/// This image of each frame is synced and renamed into place. The others are only closed.
pub const SYNCED_LAYER: u8 = LAYERS - 1;
pub const IMAGE_BYTES: u64 = 128 * KIB;
pub const LOG_LINES: u64 = 20;
pub const LINE_BYTES: u64 = 96;

const KIB: u64 = 1024;
const MODULES_PER_PACKAGE: u32 = 50;
const TEXTURES_PER_SET: u32 = 16;

/// A file as it should be once it is whole.
pub struct Expected {
    pub path: String,
    pub content: Content,
    pub size: u64,
}

#[derive(Clone, Copy)]
pub struct Studio {
    pub seed: u64,
    pub modules: u32,
    pub shots: u32,
    pub only: Option<super::Part>,
}

impl Studio {
    fn file(&self, path: String, least: u64, most: u64) -> Expected {
        let content = Content::of(self.seed, &path);
        Expected { path, content, size: content.size_between(least, most) }
    }

    pub fn module(&self, module: u32) -> Expected {
        self.file(format!("{}/mod{module:05}.so", package(module)), KIB, 15 * KIB)
    }

    /// Where a loader looks before it finds the module.
    pub fn search_path(&self, module: u32) -> impl Iterator<Item = String> + use<> {
        let sites = (0..SITES).map(move |site| format!("software/site{site}/mod{module:05}.so"));
        let endings = ["", ".py", ".pyc", ".abi3.so"].into_iter();
        sites.chain(endings.map(move |end| format!("{}/mod{module:05}{end}", package(module))))
    }

    pub fn texture(&self, texture: u32) -> Expected {
        let path = format!("textures/set{}/tex{texture:04}.tx", texture / TEXTURES_PER_SET);
        self.file(path, 256 * KIB, 768 * KIB)
    }

    pub fn scene(&self, shot: u32, scene: u32) -> Expected {
        self.file(format!("{}/scene/part{scene:02}.usd", shot_path(shot)), 16 * KIB, 112 * KIB)
    }

    pub fn cache(&self, shot: u32, cache: u32) -> Expected {
        self.file(format!("{}/cache/sim{cache}.vdb", shot_path(shot)), 512 * KIB, 1024 * KIB)
    }

    pub fn model(&self, asset: u32, version: u32) -> Expected {
        self.file(format!("assets/asset{asset}/v{version:04}/model.usd"), 16 * KIB, 48 * KIB)
    }

    pub fn show_settings(&self) -> Expected {
        self.file("assets/show.cfg".into(), 4 * KIB, 4 * KIB)
    }

    pub fn image(&self, shot: u32, task: u32, layer: u8) -> Expected {
        let path = format!("{}/frames/{}", shot_path(shot), image_name(task, layer));
        let bytes = if self.only.is_some() { IMAGE_BYTES / 4 } else { IMAGE_BYTES };
        self.file(path, bytes, bytes)
    }

    pub fn log(&self, shot: u32, task: u32) -> Expected {
        let size = LOG_LINES * LINE_BYTES;
        self.file(format!("{}/logs/task{task:07}.log", shot_path(shot)), size, size)
    }

    pub fn files(&self) -> u32 {
        1 + self.modules + TEXTURES + ASSETS + self.shots * (SCENES + CACHES)
    }

    pub async fn build<D: Driver>(self, driver: &D, first_client: u32) -> Result<()> {
        let mut directories =
            Vec::from(["software", "textures", "assets", "shots"].map(String::from));
        directories.push("software/lib".into());
        directories.extend((0..SITES).map(|site| format!("software/site{site}")));
        directories.extend((0..self.modules).step_by(MODULES_PER_PACKAGE as usize).map(package));
        directories.extend((0..TEXTURES / TEXTURES_PER_SET).map(|n| format!("textures/set{n}")));
        let mut files = vec![self.show_settings()];
        files.extend((0..self.modules).map(|module| self.module(module)));
        files.extend((0..TEXTURES).map(|texture| self.texture(texture)));
        for asset in 0..ASSETS {
            directories.extend(["", "/v0000"].map(|sub| format!("assets/asset{asset}{sub}")));
            files.push(self.model(asset, 0));
        }
        for shot in 0..self.shots {
            let parts = ["", "/scene", "/cache", "/frames", "/logs"];
            directories.extend(parts.map(|part| shot_path(shot) + part));
            files.extend((0..SCENES).map(|scene| self.scene(shot, scene)));
            files.extend((0..CACHES).map(|cache| self.cache(shot, cache)));
        }
        let files = Arc::new(files);
        populate(driver, first_client, directories, files.len(), move |n| {
            (files[n].path.clone(), files[n].content.bytes(0, files[n].size))
        })
        .await?;

        let client = driver.client(first_client, None);
        fs::start(&client.clone(), async move {
            for asset in 0..ASSETS {
                client.symlink("v0000", &latest(asset)).await?;
            }
            Ok(client.leave().await?)
        })
        .await
    }
}

fn package(module: u32) -> String {
    format!("software/lib/pkg{:04}", module / MODULES_PER_PACKAGE)
}

pub fn shot_path(shot: u32) -> String {
    format!("shots/shot{shot:04}")
}

pub fn latest(asset: u32) -> String {
    format!("assets/asset{asset}/latest")
}

pub fn image_name(task: u32, layer: u8) -> String {
    format!("frame{task:07}.{layer}.exr")
}

/// What a file is called until it is renamed into place.
pub fn unfinished(name: &str) -> String {
    format!("{name}.part")
}
